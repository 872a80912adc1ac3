# A ticket that was revoked on a full disk worked again

- **Found by:** a model tester of the promises under faults.
- **How it showed:** A new host joined the restarted coordinator before the host that had the revocation.
- **Cause:** A host's orders counted only if they had changed last, and any join changes the coordinator's.
- **Fix:** A lone coordinator merges the breakpoints, hosts and revocations of each host of its era into its own.
- **Cost:** None.
- **Test:** `TestChangesThatAFullDiskRefusedOutliveARestartAndAJoin`.
