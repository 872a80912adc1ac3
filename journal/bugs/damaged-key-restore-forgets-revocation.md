# A restore over a damaged key admitted a revoked user

- **Found by:** a model tester of backups and restores.
- **How it showed:** The home's database had the revocation, but the ticket worked again.
- **Cause:** The restore took later revocations only from the key's file.
- **Fix:** It takes those of the home's database too, if that is of the same fleet.
- **Cost:** None.
- **Test:** `TestARestoreKeepsTheRevocationsOfAHomeWithADamagedKey`.
