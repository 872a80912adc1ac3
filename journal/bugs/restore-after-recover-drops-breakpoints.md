# A restore after a recovery dropped users' breakpoints

- **Found by:** a model tester of backups and restores.
- **How it showed:** A breakpoint was in the backup and outlived the recovery, but was gone after the restore. Nobody had revoked its owner.
- **Cause:** A recovery ends all users' tickets, and the key's file remembers that. The [removal of revoked users' breakpoints](restore-arms-revoked-users-stop.md) took it for a revocation of each.
- **Fix:** Only a revocation that names the owner ends a breakpoint.
- **Cost:** None.
- **Test:** `TestARestoreAfterARecoveryHasUsersBreakpoints`.
