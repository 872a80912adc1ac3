# A host that was away while the horizon engaged ended more than 15 ms from the rest

Fixed for fleets of up to 128 hosts, with a round of up to about 17 ms. For the rest, and for two faults at once, it is a [stated bound](../../docs/protocol.md#failures).

Found by the simulator. In 57 runs with faults on crowded cores, a model tester of the core saw clocks over 15 ms apart in five: by 22, 24, 27, 56 and 914 ms. Each time an agent was away or had just
returned, or hosts were cut off. The last run had 51 agents on three cores.

**Cause.** The coordinator cannot know which grants in flight arrived, so such a host could end one step apart. Steps were up to 80 ms while the horizon engaged or lifted.
And one stall among the first rounds made every later step twice as long as that stall, which would explain the 914 ms. That run was not traced.

**Fix.** The others go to the middle of the plans that the host may hold. Steps are at most 26 ms unless the round needs more. A fleet that was booked for stalls takes a long step only after one.
[ramp-steps](../ramp-steps.md#half-a-step) has the figures.

**Cost.** Engaging takes about twice as long on networks with a round of 4 to 17 ms.

**Tests.** `TestAnIsolatedHostEndsHalfAStepApart` and `TestADaemonThatIsAwayNeverPassesTheTolerance` in internal/horizon/sim.
`TestAHostThatIsCutOffAsAFarFleetEngagesStaysWithinTheTolerance` is expected to fail there.
