# `lull up` took an earlier agent's freezer for a service

Found by a model tester of the latest fixes.

**How it showed.** After an agent's restart in a pause, `lull up` took 5.4 s to end, and not 0.3. The agent restarted meanwhile, and once could not sign off.

**Cause.** The freezer outlives its agent for the next one, and so becomes the supervisor's orphan. It was ended with the services: it ignores SIGTERM, and was killed after 5 s.

**Fix.** It is spared with the daemons, and ends after its agent.

**Test.** `TestUpSparesAFreezerThatOutlivedItsAgent` in e2e/frontend.

**Cost.** None.
