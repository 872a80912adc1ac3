# A dead host's last probe became the fleet's clock

Found by a model tester of the clock and the roster of hosts. The coordinator restarted in a pause, and a host lost power. A new host's service then started seconds ahead of the living one.

**Cause.** After waiting for the ramp, the coordinator used each host's last probe, even one from before the ramp.

**Fix.** A host that was last heard in its ramp, over 2.5 s ago, counts as silent and has no say.

**Cost.** If it was the only host with services, the coordinator waits until it returns or leaves, as for one that it never heard.

**Test.** `TestAHostThatDiesInItsRampNeitherSetsTheClockNorHoldsItUp`.
