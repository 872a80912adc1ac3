# A service that had made a timer died when it ran a command

Found by a model tester of the core. A program from `lull build` that had ever made a timerfd, an alarm or a POSIX timer died of "morestack on g0" within a second of running commands. It took no breakpoint or pause.

**Cause.** The hook for timed calls knew a fork's child by the value that the runtime puts in the stack guard. A request to yield overwrites that. The child's `execve` then switched to the system stack,
in memory that it shared with its parent's thread, and never switched back.

**Fix.** The runtime's functions before and after a fork set a mark of lull's own on the thread.

**Test.** `TestAServiceWithATimerRunsCommandsDuringCollections` in `e2e/adopt`.

**Cost.** Two stores for each fork.
