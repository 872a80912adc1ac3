# One damaged snapshot made every backup fail

- **Found by:** a model tester of backups and restores.
- **How it showed:** A lone coordinator that had been one of three could no longer save its key, its database or its sound snapshots.
- **Cause:** The [check of each file](backup-saves-damaged-snapshot.md) ended the backup if no copy was sound.
- **Fix:** Such a file is saved as it is, since its other blocks can still be read. `lull backup` names it, under `damaged` with `--json`.
- **Cost:** The exit status is then 0, so a script must look at that field. The backup still fails while a coordinator that may have a sound copy does not answer.
- **Test:** `TestABackupNamesAFileThatItCannotMendAndSavesTheRest`.
