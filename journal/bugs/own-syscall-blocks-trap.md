# A breakpoint kills a program that blocks SIGTRAP with an instruction of its own

Open.

Found by a model tester of services with C in them.

**Cause.** The kernel kills a thread that traps with SIGTRAP blocked. lull guards Go's runtime and the C library, `syscall()` included, but not a
`SYSCALL` instruction elsewhere.

**Not tried yet.** Refusing breakpoints in any binary with such an instruction would refuse far more programs than it saves.

**Test.** `TestCThatBlocksSignalsWithItsOwnInstruction` in internal/inject/trap, as an expected failure.
