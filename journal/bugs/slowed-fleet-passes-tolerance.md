# An agent that was lost in a slowed fleet ended over 15 ms from the rest

Found in the simulator, on a lead from `verify storm --for 5m --calm 2s --seed 41`. That storm had flagged `skew-failing` 52 times, by up to 19.6 ms, after an agent had been away. Its record is lost, so it is not proven to have this cause.
The same seed was flagged again after this fix, for [another cause](lost-agent-and-leader-pass-tolerance.md), which the first storm may have had too.

**Cause.** Under the brake, or with a crowded host, grants come half as often. The ramp's steps grow with a round and a period together, so they were too long from a round of 14 ms on, and not from 17.
With 50 crowded hosts and a round of 15 ms, an agent that was away for 6 s ended up to 17.3 ms apart, and over 15 ms in 10 runs of 12.

**Fix.** The period is lengthened only as far as leaves the steps safe. A fleet whose round is over 23 ms keeps the long period, since a short one would not save it. Those runs now have 14.2 ms at most.

**Cost.** A slowed fleet with a round of 14 to 23 ms has up to twice as many grants as before. What that does to crowded services was not measured.

**Left.** With more jitter, so that some rounds are over 17 ms, the worst fell from 21.8 ms to 16.9, and 4 runs of 12 were still over. That is [cut-host-passes-tolerance](cut-host-passes-tolerance.md).

**Test.** `TestAnAgentThatIsLostInASlowedFleetStaysWithinTheTolerance` in internal/horizon/sim.
