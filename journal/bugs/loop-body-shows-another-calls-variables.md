# A loop's body showed the variables of another goroutine's call

Open in part. Found by a model while it fixed [copied-loop-body-lacks-variables](copied-loop-body-lacks-variables.md).

**How it shows.** An iterator keeps its `yield`, and another goroutine calls that, as a chat room may. That goroutine is itself in a call of the loop's function.
The body then showed that call's variables as those around it, with no mark, even with `--debug-main`.

**Cause.** If the stack had only one call of the loop's function, that was taken for the body's.

**Fix.** The call must be on the loop's line, with no other body of that function in between. In unoptimised code it must also have made the body's closure. Otherwise those variables are refused.

**Left.** Optimised code, if the other goroutine calls `yield` from within its own iterator. The stack is then just that of an ordinary turn.

**Tried.** The closure's address would settle it, but only unoptimised code keeps that. The body and its function also share the loop's state, but the DWARF has no place for that in either.
In six generated programs, 70% of the readings in a body that was not inlined had a closure that escapes, so to refuse or mark those would cost most such loops their variables.
`lull build` could have each body capture its goroutine. That was not built.

**Tests.** `TestALoopBodyLacksTheVariablesOfAnotherCallThatRunsIt` in internal/reader/inspect. `TestAnOptimisedLoopBodyLacksTheVariablesOfAnotherIteratorsCall` is expected to fail.
