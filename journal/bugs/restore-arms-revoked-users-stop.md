# A restore armed a revoked user's breakpoints again

- **Found by:** a model tester of backups and restores.
- **How it showed:** Her ticket was refused, but her stop held the fleet.
- **Cause:** The revocation came from the key's file, by a way that ended no breakpoints.
- **Fix:** Each term begins by removing the breakpoints of revoked tickets.
- **Cost:** None.
- **Test:** `TestARestoreArmsNoRevokedUsersBreakpoint`.
