# A lone coordinator's full disk refused `lull backup`

- **Found by:** a model tester of the operator's tools.
- **How it showed:** `revoke` and `catch-up` also failed, though they had taken effect.
- **Cause:** Each gave up if its entry in the audit log could not be stored.
- **Fix:** Those entries go to standard error, like the others. `revoke` still fails, and says what holds, if neither a disk nor a host has the revocation.
- **Cost:** A backup may be missing from the audit log of a full disk.
- **Test:** `TestAFullDiskRefusesNoBackupOrRevocation`.
