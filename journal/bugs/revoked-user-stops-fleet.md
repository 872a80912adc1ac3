# A revoked user's breakpoint outlived the return of her revocation

Found by a model tester of hits and stored data. A coordinator that was restored from an older backup admitted her after 4 s. When the agent returned her ticket was refused again, but her breakpoint later stopped the fleet.

**Cause.** Only the `revoke` command evicted. And the coordinator took a time-out for the agents' word that nobody was revoked.

**Fix.** Every change of the revocations evicts, wherever it comes from. A breakpoint names its ticket's serial, so those of a later, valid ticket stay.
A coordinator that knows of hosts admits no user but its own until one of them has called.

**Tests.** TestARevocationThatAnAgentBringsEndsBreakpoints, TestARestoredCoordinatorAdmitsNoUserBeforeAHostHasCalled.

**Cost.** After any restart with all hosts away, other users are refused, with the hosts' names. A hold does not name its ticket, so news of an old revocation also ends one that the user has taken with a valid ticket since the start.

**What cannot be closed.** With no database and an old key's file, nothing says that there are hosts, so the coordinator must serve. It waits for one host and not for all, so that a dead machine does not lock everyone out; a host that had itself missed the revocation then lets the ticket in until another calls.
