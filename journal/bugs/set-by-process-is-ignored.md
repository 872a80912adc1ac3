# A `set` with `--process` was accepted and ignored

Found by a model tester of values, expressions and steps.

**How it showed.** A global that the stopped line had just read was refused in the frame, but accepted with `--process`. The line went on with the old value.

**Cause.** Only the goroutine of the command's place was checked for values in hand, and `--process` names none.

**Fix.** Every thread that is at a breakpoint is checked too.

**Cost.** A `set` of shared memory is also refused if another stopped goroutine may have its value in hand.

**Test.** `TestASetDoesWhatGoWouldOrIsRefused` in internal/reader/inspect.
