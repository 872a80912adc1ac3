# A host that left in good order took the only copy of a build along

Found by a model tester of hits and stored data. The build had run and ended while the coordinator was down. Its hit was listed, and unreadable once the host had left.

**Cause.** A build that no longer ran was fetched only when someone read it.

**Fix.** The coordinator fetches the builds that stored hits need as soon as a host offers them, and before it lets that host leave.

**Test.** TestALeavingHostLeavesItsBuilds.

**Cost.** Such a host's leaving waits for the transfer, within the agent's own limit.
