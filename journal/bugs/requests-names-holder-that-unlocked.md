# `lull requests` named a holder that had let go of its lock

Found by a model tester of the bugs that the project admits.

**How it showed.** A handler had deferred its `Unlock`, and let go of the lock around a call. It was named as the holder, in a deadlock.

**Cause.** Every deferred unlock was taken for a held lock.

**Fix.** A deferred unlock makes a request one that *may* hold the lock, and every cycle is a possible deadlock. The one proven holder is a writer that waits for an `RWMutex`'s readers.
No cycle consists of those alone, so `cycles` is always empty. If several requests have deferred one lock's `Unlock`, those that wait for it are left out, and a cycle through any of the rest is reported.

**Tried.** A holder was taken for proven unless a function on its stack also unlocked something directly, outside a list of libraries such as net/http and gRPC. That search of machine code could not see an unlock through an interface,
or one in a function that had returned. It is deleted, with the list, a field that agents sent, and the test of whether a handler waits for its goroutine: about 95 lines, for 50 added.
Only a lock that records its holder would settle it. That would slow every lock with nothing armed, and was not built.

**Cost.** A real deadlock is only called possible. A request that is taking its own lock back, from a holder that deferred nothing, now shows as a possible deadlock with itself.

**Tests.** `TestALockThatWasLetGoIsNoDeadlock` and `TestEachCycleIsFoundAndOnlyProvenHoldersAreCertain` in e2e/requests.
