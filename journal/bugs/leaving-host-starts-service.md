# A host that was leaving started a service

Found by a model tester of the clock and the roster of hosts. The service then answered in a pause, and `lull status` listed neither.

**Cause.** The agent counted its services once, and went on admitting while it waited to leave.

**Fix.** It stops admitting first, and counts those that it has admitted too. Later ones wait for the next agent.

**Cost.** None.

**Test.** `TestAHostThatIsLeavingStartsNoService`.
