# A pause never ended on a host whose agent and watchdog were both stopped

A model tester saw a request hang for 56 s while both had been sent SIGSTOP. That run was not traced, and this is the one cause that was found for such a hang.

**Cause.** The agent thaws its services when a pause lapses, and the watchdog replaces an agent that hangs. `lull freezer` ended a pause only after its agent had died.

**Fix.** If a pause is still in force 7.5 s after its hold ran out, the freezer sends the agent SIGCONT. The agent then ends the pause as it does after any stall, so the clock goes on from where it stood.
With a limit of 7 s, a service that reads no clock worked again 9.2 s after both were stopped, in three runs of three.

**A mistake.** The first form asked the clock page whether it was held. That counts as a reading, which ends a [pinned hold](../pinned-holds.md), so the clock jumped by 2 s if the agent was then killed.
`TestClockGoesOnFromWhereItStoodAfterAStoppedAgentIsKilled` caught it. The freezer now reads only the hold's end.

**Test.** `TestAStoppedAgentIsContinuedOnlyIfItsPauseHasLapsed` in internal/inject/freeze.
