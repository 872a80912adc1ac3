# A replacement that waits out a pause does not take over its probe's port

Open.

Found by a model tester of the fix for [replacement-fails-in-pause](replacement-fails-in-pause.md).

**Cause.** It tries for the port for a second, and then waits for the resume. If the frozen old copy is killed meanwhile, the port refuses, and an
orchestrator may kill the replacement too.

**Not tried yet.** It should go on trying the port during the pause.

**Test.** `TestAReplacementThatWaitsAnswersAProbeWhosePortComesFree` in e2e/adopt, as an expected failure.
