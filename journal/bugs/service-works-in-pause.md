# A service that read no clock worked on in a pause while its agent was replaced

Open, though only if the freezer is killed.

Found by a model tester of what lull does inside a service. The agent was killed in a pause, and a worker wrote some hundred jobs before the next agent froze it. The status showed the same pause throughout.

**Cause.** The kernel lets a tracee go when its tracer dies. After that only a read of the held clock stops a thread.

**Fix.** The tracer is a process of its own, `lull freezer`, which the agent calls over a socket. If the agent dies in a pause, it keeps the stops, and the next agent takes it over. It thaws them and ends when the clock goes on, or when
the hold that the dead agent left runs out. Outside a pause it ends with its agent. If it dies, or leaves a call unanswered for 5 s, the agent restarts.

An agent that was told to stop, or whose watchdog was killed, still thawed everything as it ended: the worker did 120 to 450 jobs. In a pause it now only hangs up on the freezer, as a killed one does.
The systemd unit has `KillMode=process`, since by default systemd would wait for the freezer to end before it started the next agent. That setting has not been run under systemd.

**Tests.** `TestAServiceThatReadsNoClockStaysPausedWhileItsAgentIsReplaced`, `TestAServiceThatReadsNoClockStaysPausedWhileItsAgentIsRestarted` and those beside them in `e2e/adopt`.

**Cost.** One more process on each host, and a call over a socket for each freeze, thaw and reading of registers. In three runs of 40 stops at f42bcb4, against 8092e76, the median from a hit to the last stop was 0.7 to 0.9 ms (0.6 to 0.8), and to a full stack 30 to 31 ms (27 to 28), at worst 68 (39). Those include every other fix.

**Left.** Such a thread still runs until the next agent freezes it if the freezer itself is killed.

**Considered, and not built.**
- A SIGSTOP that the kernel sends when the agent's pipe closes. If no agent follows, nothing ends it, and a shell would see its job stop.
- Pointing each frozen thread at code that waits for the hold to end. A thread in Go's assembly has no stack that is known to be free, and steps and `set` would have to see through that code.
- Ending the pause whenever an agent is replaced. That takes back the promise that a pause outlasts a restart.

An earlier attempt of this kind was dropped when `TestPowerLossMidPause` failed. On three cores that test fails with and without the fix, since a crowded host halves the clock's rate. With that halving taken out for a trial, it passed with both.

`TestAServiceThatReadsNoClockStaysPausedThoughItsHolderIsKilled` in `e2e/adopt` kills the freezer, and is an expected failure. Only a tracer can hold such a thread, and any tracer can be killed.

**A proof that failed.** The claim was that a freeze which outlives every lull process could not end within 10 s, so that this is a limit and no bug. But the kernel can end one. A C program that armed a POSIX timer for SIGCONT in 1 s, and then stopped itself
with SIGSTOP, went on after 1.000 s with no other process's help (Linux 7.3). Nor has every lull process died here: the agent lives. A fix along those lines would have a cost, since a parent sees the stop, but it is not impossible.

**Tried and undone.** The freezer kept a pipe for each process, whose closing sent it SIGSTOP. The worker still did about 30 jobs in two runs of three. And when the agent and its watchdog were killed with the freezer, as when
a pod ends, the worker was still stopped 13 s later in all three. That is worse, and more common.
