# A full buffer lost the stop of a prompt that vanished

Found by a model tester of many users on one fleet. A colleague's snapshots filled it.

**Cause.** The copy waited for room until its 1.25 s were over.

**Fix.** Its frozen process is forked, and the fork waits for room. One that cannot be forked goes ahead of the queue, and takes any room before its time is up.

**Cost.** None.

**Test.** `TestAStopIsRescuedThoughTheBufferIsFull`.
