# A copy that lull was about to discard evicted a snapshot

Found by a model tester of snapshots. `snapshot --request` tried several times, near the quota. Each attempt also left a hit.

**Cause.** A copy was stored and listed before it was checked.

**Fix.** It is checked while it is still on its hosts. A flawed one is neither stored nor listed. Such a snapshot also leaves out a callee whose call ended while it was being forked, which took quota for nothing.

**Cost.** Its storing begins after its first stack has been read.

**Test.** `TestAFlawedCopyIsNeitherShownNorStored`.
