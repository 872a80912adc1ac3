# A fork got its service killed for want of memory

Found by a model tester of Kubernetes. A service of 24 MiB had a limit of 80, and its request took 44 more for a moment.

**Cause.** lull allowed for growth by a half, and trusted the kernel to kill the fork first. It does not under `memory.oom.group`, or if the service has a high `oom_score_adj`.

**First fix.** A process had to have room for eight times its forks and twice its peak, and the agent watched its cgroups. That failed while the agent was stalled or dead, and kept most pods from being forked.

**Fix.** The process ends its own forks: [the design](../large-forks.md#memory) has the details. It then needs only a third of its size to spare.

**Test.** `TestAProcessEndsItsForksOnceItHasTakenTheirHeadroom`, `TestAForkLeavesItsParentRoomToGrow`, `TestWhoMayDieForAFork` and `TestAForkEndsBeforeASuddenGrowthReachesTheLimit`.
