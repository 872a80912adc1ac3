# Long after a restore, a silent host still failed `lull hits`

Found by a model tester of backups, restores and disk faults.

- **How it showed.** The list failed after a restart, though that host had given back all its hits.
- **Cause.** Only the coordinator's memory knew which hosts had caught up.
- **Fix.** That is stored for each host and era.
- **Cost.** One write for each host after a restore.
- **Test.** `TestAnEarlierRestoreFailsNoListOnceAllHostsHaveCaughtUp`.
