# A backup had a damaged snapshot, though two sound copies were at hand

- **Found by:** a model tester of backups and restores.
- **How it showed:** After the restore, the snapshot was gone.
- **Cause:** Only the database was checked.
- **Fix:** Each file with a stored hash is checked and mended before it is copied. If no copy is sound, the backup [names the file](damaged-snapshot-blocks-every-backup.md).
- **Cost:** Each file is read twice. A lone coordinator may [have no hash](lone-coordinator-saves-damaged-snapshot.md) to check.
- **Test:** `TestABackupHasASoundCopyOfADamagedSnapshot`.
