# `lull requests` named a holder that had let go of its lock

Found by a model tester of the bugs that the project admits.

**How it showed.** A handler had deferred its `Unlock`, and let go of the lock around a call. It was named as the holder, in a deadlock.

**Cause.** Every deferred unlock was taken for a held lock.

**Fix.** A holder is in doubt if a function on its stack, of the package that deferred the unlock, also unlocks directly. It is then given as `may_wait_for`, and a cycle through it as possible.

**Cost.** A direct unlock of another lock raises the doubt too. A function of another package that lets go of its caller's lock is not seen, other than `Cond.Wait`. Agents send one more field.

**Left.** Counting every package's unlocks was ruled out by reading, and not built: a gRPC client unlocks directly in frames that stay on the stack during a call, and the agent cannot tell libraries from the program.

**Tests.** `TestOnlyProvenCyclesAreDeadlocks` in e2e/requests. `TestALockThatAnotherPackageLetGoIsNoDeadlock` is expected to fail.
