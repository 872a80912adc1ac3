# With far hosts, a stop takes longer than 100 ms

A [stated limit](../../docs/limits.md), which stays an expected failure since it misses a promised figure.

Found by the benchmark with slow hosts.

**Proof.** Take hosts A and B, each 80 ms from the coordinator and 160 ms from each other. For 160 ms after a hit on A, B gets exactly the messages that it would have got with no hit, so it does the same in both cases.
To be stopped within 100 ms of any hit, B would have to stop with no hit too. The coordinator can know that B has stopped only 80 ms later again, at 240 ms. Far hosts that are near each other could tell each other sooner, but the coordinator
still needs 160 ms to stop them and hear of it. No service notices the delay: B's clock runs only as far as its grant, which is within the tolerance whether or not a stop is on its way.

**Test.** `TestAFleetWithFarHostsStopsWithinThreeTrips` in internal/horizon/sim.
