# A fork got its service killed for want of memory

Open, while its agent is stalled or dead.

Found by a model tester of Kubernetes. A service of 24 MiB had a limit of 80, and its request took 44 more for a moment.

**Cause.** lull allowed for growth by a half, and trusted the kernel to kill the fork first. It does not under `memory.oom.group`, or if the service has a high `oom_score_adj`.

**Fix.** Besides its forks, a process must have room for twice its peak, and for 128 MiB at least. Where running out could kill it, its forks count eight times. A fork ends once under 64 MiB are spare.
Where running out could kill the service, the agent looks again before growth of 16 MiB a millisecond could have used what is spare. It had looked every 100 ms, or every second. It also frees the fork's memory itself, so the fork needs no core.

**Left.** A fork outlives a stalled or dead agent by up to 4 s. A service that first grows to within that fork's size of its limit just then is killed.

**Tried and undone.** No process was forked that has a limit and could die for its fork. This bug's test then passed, but `TestAForkLeavesItsParentRoomToGrow` failed: a service of 24 MiB with 500 to spare was refused.
`lull snapshot` would have only 3 MiB of any process in a pod with a limit.

**Cost.** Services with tight limits need a pause. In a pod, one of 24 MiB is forked only with 332 MiB to spare.

**Test.** `TestAForkLeavesItsParentRoomToGrow`, `TestWhoMayDieForAFork` and `TestAForkEndsBeforeASuddenGrowthReachesTheLimit`, which has a model of growth and no real limit. `TestNoServiceDependsOnItsAgentForItsMemory` is expected to fail.
