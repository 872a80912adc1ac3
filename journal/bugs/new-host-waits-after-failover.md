# A host that died in its ramp held up a new leader

Found by a model tester of the clock and the roster of hosts. The leader and then a host were lost. A service on the replacement waited 11 s to start.

**Cause.** The leader waited for the dead host's ramp to end. It did not count that host as silent, so it never asked `--gone-check`.

**Fix.** As for [dead-host-sets-fleet-clock](dead-host-sets-fleet-clock.md).

**Cost.** None. A new host still waits for the living hosts' ramp. That is up to 10 s of real time, most of which the fleet's clock leaves out.

**Test.** `TestAHostThatDiesInItsRampNeitherSetsTheClockNorHoldsItUp`.
