# A restore gave every snapshot a new life

Found by a model tester of snapshots. One that had expired was listed again.

**Cause.** A snapshot's age was its file's, which neither the backup nor the restore kept.

**Fix.** The manifest has the time, and backups keep their files' times. A snapshot in a backup of an earlier release counts from that backup.

**Cost.** None.

**Test.** `TestACopiedSnapshotKeepsItsSizeAndAge` and `TestARestoredFileKeepsItsTimeAndItsHoles`.
