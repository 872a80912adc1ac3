# An outdated record of idleness dropped a host that served

- **Found by:** a model tester of backups and restores.
- **How it showed:** A host was idle at a backup, or before going back to the fifth release, and then started a service. Once it was silent after the restore or the next upgrade, it was dropped, and ran through a pause.
- **Cause:** The record holds only until a leader erases it. A backup misses that, and the fifth release never erases it.
- **Fix:** A record counts only within its streak: a run of terms with no restore and no leader of the fifth release.
- **Cost:** An idle host that is lost across either needs `lull forget`.
- **Test:** `TestATermOfTheFifthReleaseOrARestoreEndsAStreak`.
