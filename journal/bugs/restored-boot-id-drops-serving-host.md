# A restored fleet judged its hosts by the backup's boots

- **Found by:** a model tester of backups and restores.
- **How it showed:** `--gone-check` rightly said that a boot had ended, and a host that served in its next boot was dropped. A machine that had taken over a host's name since the backup was refused.
- **Cause:** The roster's boots and addresses were taken to be the latest.
- **Fix:** After `--restore` or `--alone`, the platform is not asked about a host until it has joined again. Until then its name also goes to a caller whose own roster shows that it has succeeded that host.
- **Cost:** A host that was destroyed before the restore needs `lull forget`, even with `--gone-check`.
- **Test:** `TestARestoredHostsBootCountsOnlyOnceItHasJoinedAgain`.
