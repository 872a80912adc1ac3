# A restore deleted snapshots that were within the quota

Found by a model tester of snapshots. One of them had a hole where a process had not fitted.

**Cause.** A snapshot's size was its file's room on the disk, and the restore wrote the hole out.

**Fix.** The manifest has the size of the holes and the snapshot's time. For files of earlier releases, a restore keeps holes too.

**Cost.** Two more fields in the manifest.

**Test.** `TestACopiedSnapshotKeepsItsSizeAndAge` and `TestARestoredFileKeepsItsTimeAndItsHoles`.
