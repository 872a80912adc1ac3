# A service that reads no clock works on in a pause while its agent is replaced

Open.

Found by a model tester of what lull does inside a service. The agent was killed in a pause, and a worker wrote some hundred jobs before the next agent froze it. The status showed the same pause throughout.

**Cause.** The kernel lets a tracee go when its tracer dies. After that only a read of the held clock stops a thread.

**Test.** `TestAServiceThatReadsNoClockStaysPausedWhileItsAgentIsReplaced` in `e2e/adopt` is expected to fail.

**Considered, and not built.**
- A SIGSTOP that the kernel sends when the agent's pipe closes. If no agent or standby follows, nothing ends it, and a service must outlive all of lull's processes.
- Pointing each frozen thread at code that waits for the hold to end. A thread in Go's assembly has no stack that is known to be free, one that is blocked in a read would have to be caught on its way out, and
  the next agent, steps and `set` would all have to see through that code.
- Ending the pause whenever an agent is replaced. That takes back the promise that a pause outlasts a restart, for every fleet, though most services do stop at their next read of the clock.
