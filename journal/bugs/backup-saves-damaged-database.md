# A backup of a damaged database was called saved

- **Found by:** a model tester of the operator's tools.
- **How it showed:** Its restore refused the whole file.
- **Cause:** It copied the file's pages unchecked.
- **Fix:** It checks the file first. If that is damaged, the backup fails, and the coordinator sets the file aside as at a start.
- **Cost:** One more read of the database for each backup.
- **Test:** `TestADamagedDatabaseIsNotCalledSaved`.
