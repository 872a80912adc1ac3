# A restore admitted a ticket that its own home knew to be revoked

- **Found by:** a model tester of the operator's tools.
- **How it showed:** With no host that knew better, the user paused the fleet.
- **Cause:** The backup's `identity.pem` replaced the home's.
- **Fix:** If the key is the same, the restored file gets the home's revocations.
- **Cost:** None.
- **Test:** `TestARestoreKeepsTheRevocationsOfItsHome`.
