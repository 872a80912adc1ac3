# A snapshot's fork can keep a closed file for a moment, or stay as a zombie

Open.

Found by a model tester. A service that closed and reopened a port and a lock all the time failed to do so in 3 of 120 snapshots. One that ran `exec` while its fork lived kept a zombie named `lull-snapshot`.

**Cause.** The fork shares its parent's table of files until it drops it. The likely cause, not proved, is that the kernel copies the lowest 64 descriptors as it does so, and the fork may lose its core just then.
It also has its parent's mapped files until it first runs. An `exec` ends the thread that would have collected the fork.

**Considered.** Never dropping the table. A close would then always take effect, but the ports of a service that crashed just after its hit would stay open until the copy was made.

**Narrowed.** If the agent has `CAP_SYS_NICE`, the fork inherits a real-time priority and keeps it until it has dropped its files. On four busy cores, `BenchmarkLocksThatAForkKeeps` found its lock taken after 1 fork of 2,000, and after 117 without that capability.

The request that hit now waits up to 10 ms until the fork has dropped them. Other threads run on, so their race stays.

**Tried.** Keeping every thread stopped until the fork has dropped its files. The counts fell to 0 and 12, since threads must still be let go after 10 ms.
Each fork then stopped all threads for about 4 ms, and would interrupt every blocking call, as a pause does. It was not kept.

The fork also has the program's own file, whose unwritten pages the snapshot reads. So writing over that file fails until the fork is copied, even if the service has ended. Renaming another over it works.

**Fixed, if an agent runs.** At the exec stop, the agent gives the forks a second to be copied, kills any that are left, and has the process collect them. The new program starts that much later, and a snapshot that is not copied by then is lost and says so. `TestAnExecAfterASnapshotLeavesNoZombie` shows this.

**Fixed, with no agent.** An exec waits 5 s for one, and a fork had lived just as long. It now ends a second sooner, so it is collected first. An agent that stalls for 3 s may lose it. `TestAForkEndsBeforeAnExecGivesUpOnTheAgent` keeps that margin.

**Test.** An exec that lull has not hooked does not wait. `TestAForkIsCollectedThoughItsParentHasRunAnotherProgram` in internal/inject/freeze shows its zombie, as an expected failure. The closed file is a race, so it has only the benchmark.
