# Hosts that were split off were dropped as idle while they served

Found by a model tester of the clock and the roster of hosts. Two hosts of three vouched for each other. Once two more had joined, the rest were most of the fleet.

**Cause.** The two quorums were counted on different rosters.

**Fix.** The witnesses must also be most of the roster that the silent host last had.

**Cost.** An idle host stays if half of the hosts that it knew have left during its silence.

**Test.** `TestHostsThatJoinedLaterCannotShowThatAnIdleHostIsGone`.
