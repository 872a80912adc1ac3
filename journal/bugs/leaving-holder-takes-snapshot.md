# A host that left took along the only copy of a snapshot

Open, for snapshots that take longer to hand back than a host waits.

Found by a model tester. The coordinator lost its disk while one host was down, and the host with the backup then left in good order. `lull snapshots` later said "No snapshots".

**Cause.** No snapshot is restored until every host has called, since any may know that it was discarded. The leaving host was let go with its backups unread.

**Fix.** The snapshots of a host that leaves are taken back at once.

**Cost.** [discarded-snapshot-returns](discarded-snapshot-returns.md).

**Left.** A host that leaves is waited for only a few seconds, at 50 MiB/s at most. What has not been read by then goes with it, as with a host that dies, and the list does not say so. Its hit does.

**Test.** `TestAHostThatLeavesGivesBackALostSnapshot` in e2e/sharing.

TestAHostWithASlowDiskGivesBackALostSnapshotAsItLeaves is an expected failure. A longer wait would only move the limit: whatever stops an agent kills it soon after.
The files stay in the host's `agent-backups`, and the coordinator reads those of any host that joins.
