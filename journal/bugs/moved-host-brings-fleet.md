# A host that moves to another fleet brings its old fleet's breakpoints, hosts and clock

Found by a model tester of the operator's tools.

**How it showed.** The second fleet had services, and had never had a breakpoint. It armed the first one's, and waited for its hosts.

**Cause.** A coordinator with a new key takes over the fleet of the first agent that has services. It took having no breakpoint for being new.

**Fix.** It must also know each of its own hosts to have no processes.

**Test.** `TestAHostThatMovesDoesNotBringItsFleet` in e2e/sharing.

**Cost.** After a lost key, bring back a host with running services before any new service starts.
