# A host that left took along the only copy of a snapshot

Found by a model tester. The coordinator lost its disk while one host was down, and the host with the backup then left in good order. `lull snapshots` later said "No snapshots".

**Cause.** No snapshot is restored until every host has called, since any may know that it was discarded. The leaving host was let go with its backups unread.

**Fix.** The snapshots of a host that leaves are taken back at once. That first caused [discarded-snapshot-returns](discarded-snapshot-returns.md), and still lost what took over 3 s to read.
Now a host does not leave, and is not dropped as gone, while it has backups of snapshots or hits that the coordinator has yet to read. Its agent keeps asking for up to 10 s.
If it ends first, the host stays in the fleet, and the lists name it and fail.

**Cost.** Stops are then off until it returns or is forgotten.

**Tests.** In e2e/sharing: `TestAHostThatLeavesGivesBackALostSnapshot`, `TestAHostWithASlowDiskGivesBackALostSnapshotAsItLeaves` and `TestAHostStaysUntilItHasGivenBackALostSnapshot`.
