# A loop's body showed the variables of another goroutine's call

Found by a model while it fixed [copied-loop-body-lacks-variables](copied-loop-body-lacks-variables.md).

**How it showed.** An iterator keeps its `yield`, and another goroutine calls that, as a chat room may. That goroutine is itself in a call of the loop's function.
The body then showed that call's variables as those around it, with no mark, even with `--debug-main`.

**Cause.** If the stack had only one call of the loop's function, that was taken for the body's.

**Fix.** A frame is the body's own only on proof. `lull build` has a function with such a loop note its goroutine's id and its depth in the stack, in one word that does not change when the stack moves.
The body captures that word, and keeps it in a slot. With no such record, the body must be inlined in the frame, or have a closure that the frame is known to have made, or that cannot leave it. Otherwise the variables around it are refused.

**Tried.** At first the call only had to be on the loop's line. If the other goroutine calls `yield` from its own iterator, the stack is just that of an ordinary turn, so no rule about the stack can tell.
The closure's address would settle it, but only unoptimised code keeps that. A local's address would need no call into the runtime, but a stack that one goroutine has left is soon another's, with the same addresses.

**Result.** Twelve generated programs from seed 7100 had no wrong value before or after. The record also finds the right call in a recursion, and for a body that the compiler has copied.

| Variables refused | Before | After |
|---|---|---|
| `lull build`, top frame and callers | 1.37% and 0.16% | 1.26% and 0.15% |
| `go build`, top frame and callers | 48.7% and 48.6% | 50.1% and 48.9% |

    go test ./internal/reader/inspect -v -run OwnRecord -oracle.programs 12 -oracle.seed 7100 -oracle.builds default,plain -oracle.marked

**Cost.** One short call as such a function begins, a word in the closure, and a store in each turn. That was not timed. Libraries, plain builds and snapshots of earlier builds have no record, so they refuse more. About 95 lines were added, and 25 removed.

**Tests.** `TestALoopBodyLacksTheVariablesOfAnotherCallThatRunsIt` and `TestALoopBodyHasTheVariablesAroundIt` in internal/reader/inspect.
