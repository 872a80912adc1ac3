# A lower `--snapshot-disk` had no effect until the next snapshot

Found by a model tester of the operator's tools.

**Cause.** The limits were applied only as a snapshot was finished.

**Fix.** They are applied as the store opens too: each user's share first, and then the whole.

**Test.** TestALoweredQuotaHoldsFromTheStart.

**Cost.** A coordinator that is started without its usual, higher limit drops snapshots at once.
