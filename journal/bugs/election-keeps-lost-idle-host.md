# An idle host that was lost with the leader kept stops off

Found by a model tester of the clock and the roster of hosts. `lull status` asked for `lull forget`.

**Cause.** Inventories are not stored, so the new leader held no inquest.

**Fix.** A host that has been idle for 2 s is stored as such. That is erased before a coordinator lets it start a service. A lone coordinator stores none, since its disk may be old.

**Cost.** An idle host's first service waits for one write of the log.

**Test.** `TestAnIdleHostThatIsLostWithTheLeaderLeaves`.
