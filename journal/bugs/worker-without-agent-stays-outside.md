# A worker that started with no agent stayed on real time

Found by a model tester of the known bugs. It was ahead of its parent by the fleet's lag, and never took a breakpoint.

**Cause.** The exec gave up after 5 s, and went ahead with no stubs.

**Fix.** As for [command-stalls-event-loop](command-stalls-event-loop.md). The next agent arms the worker, and counts it as having started unarmed.

**Cost.** The same.

**Test.** `TestProgramsThatStartWithNoAgentJoinTheFleet`.
