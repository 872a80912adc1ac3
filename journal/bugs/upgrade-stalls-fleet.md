# In an upgrade, each hit on an old agent freezes the fleet for nobody

Found by a model tester of the operator's tools.

**How it showed.** With a breakpoint standing, each request took 3 s, while `lull status` said that the fleet ran.

**Cause.** The new coordinator refused the old agent's session but still paced its clock, so stops were on with nobody to hear of a hit.

**Fix.** Stops are wanted only once every host on the roster has joined this coordinator. `lull status` and `lull pause` name one that has not. Old agents still follow the grants, so the clocks stay together.

**Test.** `TestStopsAreOffUntilEveryHostHasJoined` in e2e/sharing.

**Cost.** After a restart of the coordinator, a host whose calls are blocked keeps stops off. While the brake is on, the horizon is engaged anyway, and an old agent can still stop the fleet.
