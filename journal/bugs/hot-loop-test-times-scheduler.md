# A test of preemption timed the scheduler

Found by running all the packages' tests at once on four cores: `TestHotLoopCanBePreemptedAndProfiled` said "the target died or hung" in three runs of three.

**Cause.** The test asked for 200 garbage collections as one command, which has 30 s to answer. Each collection must preempt two spinning threads several times, and each
time waits for them to get a core. The 200 take 1 s on idle cores, and 10 s beside eight busy loops. Nothing hung.

**Fix.** Each of the 200 is a command of its own. A loop that cannot be preempted still hangs the first. All 200 still have 30 s together, less the time for which the kernel says that the program waited for a core. What each spinning thread ran counts in any case.

**Control.** With no traps at all, the 200 took 9.9 s beside eight busy loops, against 10.0 s with them.

**Test.** The same. **Cost.** None.
