# A backup left out a folder that was a link

- **Found by:** a model tester of the operator's tools.
- **How it showed:** It said "Saved", and its restore had no snapshot.
- **Cause:** The walk skipped links with no word.
- **Fix:** It follows links, and fails at a broken one or a special file. A restore keeps such a link, and unpacks on the disk that it leads to.
- **Cost:** None.
- **Test:** `TestABackupAndItsRestoreFollowLinkedFolders`.
