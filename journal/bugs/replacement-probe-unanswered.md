# A replacement that waited out a pause did not take over its probe's port

Found by a model tester of the fix for [replacement-fails-in-pause](replacement-fails-in-pause.md).

**Cause.** It tried for the port for a second, and then waited for the resume. If the frozen old copy was killed meanwhile, the port refused, and an
orchestrator could kill the replacement too.

**Fix.** It goes on trying during the pause, and keeps the ports that it has already. The old copy's stored answer is removed only once the port is free.

**Test.** `TestAReplacementThatWaitsAnswersAProbeWhosePortComesFree` in `e2e/adopt`. It waits for the answer, so `TestAPortIsTakenSoonAfterItComesFree` in `internal/agent/probe` sets the limit, by a simulated clock.

**Cost.** One `bind` each 20 ms while it waits, which is also about how long the port refuses.
