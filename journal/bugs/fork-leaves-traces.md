# A snapshot's fork can keep a closed file for a moment, or stay as a zombie

Open.

Found by a model tester. A service that closed and reopened a port and a lock all the time failed to do so in 3 of 120 snapshots. One that ran `exec` while its fork lived kept a zombie named `lull-snapshot`.

**Cause.** The fork shares its parent's table of files until it drops it. The likely cause, not proved, is that the kernel copies the lowest 64 descriptors as it does so, and the fork may lose its core just then.
It also has its parent's mapped files until it first runs. An `exec` ends the thread that would have collected the fork.

**Considered.** Never dropping the table. A close would then always take effect, but the ports of a service that crashed just after its hit would stay open until the copy was made.

**Narrowed.** If the agent has `CAP_SYS_NICE`, the fork inherits a real-time priority and keeps it until it has dropped its files. How much that helps was not measured.

The request that hit now waits up to 10 ms until the fork has dropped them. Other threads run on, so their race stays.

**Fixed, if an agent runs.** At the exec stop, the agent gives the forks a second to be copied, kills any that are left, and has the process collect them. The new program starts that much later, and a snapshot that is not copied by then is lost and says so. `TestAnExecAfterASnapshotLeavesNoZombie` shows this.

**Test.** With no agent, `TestAForkIsCollectedThoughItsParentHasRunAnotherProgram` in internal/inject/freeze shows the zombie, as an expected failure. The closed file is a race of microseconds, and has no test.
