# `lull requests` named a holder that had let go of its lock

Found by a model tester of the bugs that the project admits.

**How it showed.** A handler had deferred its `Unlock`, and let go of the lock around a call. It was named as the holder, in a deadlock.

**Cause.** Every deferred unlock was taken for a held lock.

**Fix.** A holder is in doubt if a function on its stack also unlocks directly. It is then given as `may_wait_for`, and a cycle through it as possible.
At first only the package that deferred the unlock counted. Now all do, but for a list of libraries such as net/http and gRPC, which unlock their own locks in frames that stay on the stack during a call.

**Cost.** A direct unlock of another lock raises the doubt too, so a real deadlock below such a function is only called possible. Agents send one more field.

**Left.** An unlock through an interface or a function's value is not seen, nor one in a function that has returned. Nearly every handler makes such calls, so to doubt them all would leave no holder to name.
Only a lock that records its holder would settle it. That would slow every lock with nothing armed, and was not built.

**Tests.** `TestOnlyProvenCyclesAreDeadlocks` and `TestALockThatAnotherPackageLetGoIsNoDeadlock` in e2e/requests. `TestALockThatWasLetGoThroughAnInterfaceIsNoDeadlock` is expected to fail.
