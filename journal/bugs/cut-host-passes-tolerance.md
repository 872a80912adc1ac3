# A host that is cut off while the horizon engages ends more than 15 ms from the rest

Open.

Found by the simulator.

**Cause.** The coordinator cannot know which grants in flight arrived, so such a host can end one step apart: 81 ms on the simulated lossy network.
[ramp-steps](../ramp-steps.md) has what was tried, and the trade against the time to engage.

**Test.** `TestAHostThatIsCutOffWhileEngagingStaysWithinTheTolerance` in internal/horizon/sim, as an expected failure.
