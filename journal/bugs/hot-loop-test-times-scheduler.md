# A test of preemption timed the scheduler

Found by running all the packages' tests at once on four cores: `TestHotLoopCanBePreemptedAndProfiled` said "the target died or hung" in three runs of three.

**Cause.** The test asked for 200 garbage collections as one command, which has 30 s to answer. Each collection must preempt two spinning threads several times, and each
time waits for them to get a core. The 200 take 1 s on idle cores, and 10 s beside eight busy loops. Nothing hung.

**Fix.** Each of the 200 is a command of its own. A loop that cannot be preempted still hangs the first. The test no longer bounds their total time.

**Test.** The same. **Cost.** None.
