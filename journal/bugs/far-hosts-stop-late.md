# With far hosts, a stop takes longer than 100 ms

Open.

Found by the benchmark with slow hosts.

**Why it stays.** A hit on a host 80 ms from the coordinator reaches another such host after 160 ms, and is confirmed after 240. No message is
quicker. Those hosts' clocks stop at the horizon meanwhile, within the tolerance, so their timers do not notice.

**Test.** `TestAFleetWithFarHostsStopsWithin100ms` in internal/horizon/sim, as an expected failure.
