# A worker that started with no agent stayed on real time

Open if the standby has died with the agent.

Found by a model tester of the known bugs. It was ahead of its parent by the fleet's lag, and never took a breakpoint.

**Cause.** The exec gave up after 5 s, and went ahead with no stubs.

**Fix.** As for [command-stalls-event-loop](command-stalls-event-loop.md). The next agent arms the worker, and counts it as having started unarmed.

**Cost.** The same.

**Test.** `TestProgramsThatStartWithNoAgentJoinTheFleet`.

**Left.** With neither, as while an agent's pod is replaced, no process is there to put the stubs in. The exec can only go ahead without them or wait, and the agent may have been removed for good. `TestAProgramThatStartsWithNoAgentAndNoStandbyJoinsTheFleet` is an expected failure.

**Tried and undone.** The exec waited with no limit. When an agent came 20 s later, the command started with the fleet's clock. Until then it did not start at all.
So a service would hang at its next command for as long as the agent is away, and for good if that has been removed. Nothing on the host tells the two apart.
