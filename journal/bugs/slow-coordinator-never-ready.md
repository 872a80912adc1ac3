# A slow coordinator was never called ready, or never got its vote

- **Found by:** five copies at once of the tests of `coordinator/replica`, under the race detector on four cores.
- **How it showed:** "Never happened: all are ready", though all three voted and answered.
- **Cause:** A call took 0.2 to 2 s there, and `status` gave each member 250 ms. Apart from that, a joiner had to have the leader's very last entry, which a slower one never has under steady load.
- **Fix:** `status` waits 1 s, as the leader's own poll does. A joiner gets its vote once it has all that the leader had up to 5 s ago. To be called ready, it still needs the last entry.
- **Cost:** For a second or two after a follower hangs, `lull status` takes up to 1 s.
- **Test:** `TestAMemberThatAnswersSlowlyIsReady`, `TestAJoinerThatIsAlwaysAnEntryBehindGetsItsVote`.
