# A backup silently left out a snapshot that was being stored

- **Found by** a model tester.
- **How it showed.** `lull backup` said only "Saved" while a listed snapshot was still `storing`.
- **Cause.** It copied the files that were on the disk, and knew nothing of those on their way.
- **Fix.** It waits for the snapshots that are being stored as it begins, and names those that take over 5 s. It does not fail, since a stuck host must not prevent a backup.
- **Cost.** A backup may begin 5 s later.
- **Test.** `TestABackupNamesASnapshotThatIsStillBeingStored`.
