# A safe snapshot was removed for one with a single copy

Found by a model tester of snapshots. A stop was kept twice, the second time while the followers had no room.

**Cause.** The older snapshot went as soon as the newer was on the leader's disk. Eviction for the quota made the same mistake.

**Fix.** `Store.Confirm` replaces and evicts, and only for a snapshot that is safe. Of two snapshots of one stop, the newer is found, also after a restart.

**Cost.** Snapshots that are `storing` count among the drafts, so the quarter above the quota can fill, and new ones then fail.

**Test.** `TestOlderSnapshotsGoOnlyForOneThatIsSafe` and `TestAReplacementGoesOnAfterARestart`.
