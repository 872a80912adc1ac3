# A restart deleted stored snapshots

Found by a model tester of snapshots. Other files had taken 10 GiB of the disk. The next start dropped a snapshot that was a minute old.

**Cause.** The default quota was measured at each start, and applied as if an operator had lowered it.

**Fix.** The highest default so far is in the replicated state. Only a quota from `--snapshot-disk` drops anything at a start.

**Cost.** On a disk that has shrunk, new snapshots can be refused for room before the quota is reached.

**Test.** `TestTheDefaultQuotaNeverFalls`.
