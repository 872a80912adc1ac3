# A count that waited for a dead agent's share named nobody

Found by a model tester of the core. The breakpoint stopped firing on every host, and `lull breakpoints` had no warning.

Only a host that had not been heard since the coordinator started was ever named.

A count that has waited for 3 s now names the hosts that it waits for, whatever their sessions look like.

`TestStalledCountNamesItsHostAndHoldsNobody` shows it.

Cost: none.
