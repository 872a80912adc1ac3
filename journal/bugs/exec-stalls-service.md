# A command that waited for the agent stopped its whole Go service

Found by a model tester of what lull does inside a service. With nothing armed and the agent hung, a service that ran `/bin/true`
had no heartbeat for 1.3 s, until the watchdog had replaced the agent.

**Cause.** Go starts a command with a vfork. The forking thread keeps its P and cannot be preempted until the child execs, and the child waited
for the agent just before that. The next collection waited for that thread, and every goroutine for the collection.

**Fix.** A detour in Go's `rawVforkSyscall` makes the same clone without `CLONE_VFORK`, and has the parent wait on a futex. Before it knocks, the child copies its
arguments and frames to a mapping of its own (`family.room`) and wakes the parent. That goes on to read Go's error pipe, in an ordinary system call.
The kernel clears the futex if the child dies first. So the parent never depends on an agent, not even on one that hangs in the middle of the exec.

**Ruled out.** A true fork copies page tables with the P held, which is the stall again for a large heap. Letting the exec go first and stopping the new program
shows the parent a SIGSTOP, and leaves nobody to end it if no agent comes. A short time-out puts commands on real time on a busy host.

**Test.** `TestGoServiceRunsOnWhileItsCommandsWaitForTheAgent` in `internal/inject/launch`: with no agent and one P, the service collects and overwrites its garbage,
and then its commands run with the right arguments, or report the right error.

**Cost.** 2 MiB of address space for each command that is starting at one moment, kept for the next; only the pages that are written take memory. Time: not measured.

**Left.** The old wait remains for over 2 MiB of arguments, under a seccomp filter that forbids such a clone, and in a service that an older lull started. In other languages the
thread that starts a command waits with it, which in Node.js is the event loop.
