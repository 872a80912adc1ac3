# One `lull dlv` ended the stop of its user's other one

Found by a model tester of [the fix for two clients](dlv-takes-other-groups-stop.md). An editor halts and continues to set a breakpoint.

**Cause.** The halt took the other client's stop for its own.

**Fix.** At another group's stop, a halt only ends the client's wait.

**Test.** `TestADelvesHaltLeavesTheOthersStopAlone` in e2e/frontend.
