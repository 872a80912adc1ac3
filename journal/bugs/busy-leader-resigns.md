# A leader on busy cores gave up its lead, though nothing had failed

- **Found by:** `TestAMemberCatchesUpBeyondTheLog`, under the race detector.
- **How it showed:** Its write of 8 MiB ended the term in 3 of 14 runs on four cores.
- **Cause:** Raft's lease was 500 ms. A trace showed the whole process standing for up to 490 ms in a garbage collection, so a connection of their own could not save the heartbeats.
- **Fix:** The lease is 2 s. Followers still elect another after 500 ms. hashicorp/raft refuses that pair, so `leaseSetter` sets the lease after its check. A longer time-out for both would have slowed every failover, and holding elections ourselves would have been far more code.
- **Why that is safe:** hashicorp/raft 1.8.0 reads `LeaderLeaseTimeout` only in `leaderLoop` and `checkLeaderLease`, to step down. No vote, commit or read uses it, and a leader whose process is stopped outlasts any lease anyway. `Verify` asks a majority afresh. lull never calls `ReloadConfig`, which would repeat the check.
- **Cost:** A leader that is cut off keeps its clients and hosts for up to 1.5 s longer. It answers none of them.
- **Test:** `TestALeaderOutlastsAShortSilence`. `TestNoAnswerRestsOnTheLease` has a lease of a day, and so two leaders at once.
