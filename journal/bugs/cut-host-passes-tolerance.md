# A host that is cut off while the horizon engages ends more than 15 ms from the rest

Open.

Found by the simulator.

**Cause.** The coordinator cannot know which grants in flight arrived, so such a host can end one step apart: 81 ms on the simulated lossy network.
[ramp-steps](../ramp-steps.md) has what was tried, and the trade against the time to engage.

**Test.** `TestAHostThatIsCutOffWhileEngagingStaysWithinTheTolerance` in internal/horizon/sim, as an expected failure.

In 57 runs with faults on crowded cores, a model tester of the core saw clocks over 15 ms apart in five: by 22, 24, 27, 56 and 914 ms. Each time an agent was away or had just
returned, or hosts were cut off. The last run had 51 agents on three cores. Its guess, not checked, is that a stall just before an agent's death makes it worse.
