# A count that waited for a cut-off host held the fleet at every pass

Found by a model tester of the core. A host with a share of a stop's hit count lost TCP and kept UDP. Each pass on another host then held the fleet for 3 s, while `status` said that it ran.

A thread that holds the clock waits 3 s for its number. Nothing remembered that the last one had waited in vain.

Once a count has waited for 3 s, the coordinator tells each host that asks that it is stalled. Its passes are then captured at once, and counted when the host is back or forgotten.

`TestStalledCountNamesItsHostAndHoldsNobody` shows it.

Cost: a new field in the request and in the answer. The first 3 s are still spent.
