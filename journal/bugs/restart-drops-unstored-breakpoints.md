# A new host undid the changes that a full disk had refused

- **Found by:** a model tester of the promises under faults.
- **How it showed:** It joined the restarted coordinator before the host that had them. Seven breakpoints were gone.
- **Cause:** A host's orders counted only if they had changed last, and any join changes the coordinator's.
- **Fix:** A lone coordinator merges the breakpoints, hosts and revocations of each host of its era into its own.
- **Cost:** None.
- **Test:** `TestChangesThatAFullDiskRefusedOutliveARestartAndAJoin`.
