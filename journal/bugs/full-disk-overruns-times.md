# On a full disk, `--times` gave too many stops

Found by a model tester of backups, restores and disk faults.

- **How it showed.** `--times 2` stopped the fleet 3 or 5 times.
- **Cause.** A hit's place was dropped from memory once the hit was in the transaction, which then failed.
- **Fix.** After a failed write, those places are kept.
- **Cost.** None.
- **Test.** `TestAHitInAFailedTransactionKeepsItsPlace`.
