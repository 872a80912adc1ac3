# A preempted goroutine's variables were read from a frame that it did not have

Found by a model tester of values and stacks.

**How it showed.** With `--debug-main`, most goroutines that were waiting at a literal's stack check showed some other number for a captured variable.

**Cause.** The slot was read before the frame existed: see [closure-entry-garbage](closure-entry-garbage.md). A test that stops at every instruction found two more of the kind.
In a function's last two instructions its slots are below the stack pointer, and were still read. And while a loop copied a large escaped variable, the register
that ran through it was taken for its address.

**Fix.** A slot is read only once it is filled on every way there, and not after the frame is given up. An address that a loop advances is no variable's.

**Test.** `TestEveryInstructionAgreesWithTheRecordedValues` in internal/reader/inspect.

**Cost.** Such a frame says `optimised away` for those variables.
