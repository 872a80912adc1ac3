# After a lost database, a new host took an earlier one's id

Found by a model tester. An agent with an empty home joined before the earlier ones. A late host with a living service then vanished from the roster, so `hits` and `pause` succeeded without it. A host's replacement was listed twice, and stops stayed off.

**Cause.** A new host got the next id even while the roster might be incomplete. A merge keeps one host for each id, and did not look at names.

**Fix.** Until an earlier host has brought the roster and all on it have called, hosts get ids apart, as breakpoints do. Their ids in the clock protocol are far from the low ones. A merge leaves each name one id.

**Cost.** An older release does not name such a host in its messages about the clock, and does not drop it by itself.

**Left.** In a fleet that has had over 32,000 joins, such a host may share its clock id with one that is not known yet. The chance is about one in 16,000 for each of those.

**Tests.** TestANewHostTakesNoEarlierHostsPlace and TestAHostWithAnEmptyDiskThatJoinsFirstIsListedOnce in e2e/sharing, and TestAReservedHostIsApartFromThoseThatAreNotKnownYet in internal/hostapi.
