# A command stalled its parent's event loop while the agent was away

Found by a model tester of the known bugs. A Python service had no heartbeat for 2 s.

**Cause.** Only an agent could follow an exec, and the parent's thread waited with the child.

**Fix.** From 100 ms after the agent's end, its standby process follows execs with the agent's own code. It records each, and ends when the next agent has the clock page. It cannot help if it ends with the agent, as in a pod.

**Cost.** The standby stays for as long as services run with no agent, and wakes 20 times a second.

**Test.** `TestProgramsThatStartWithNoAgentJoinTheFleet`.
