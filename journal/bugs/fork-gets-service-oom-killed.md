# A fork got its service killed for want of memory

Found by a model tester of Kubernetes. A service of 24 MiB had a limit of 80, and its request took 44 more for a moment.

**Cause.** lull allowed for growth by a half, and trusted the kernel to kill the fork first. It does not under `memory.oom.group`, or if the service has a high `oom_score_adj`.

**Fix.** Besides its forks, a process must have room for twice its peak, and for 128 MiB at least. Where running out could kill it, its forks count eight times. A fork ends once under 64 MiB are spare. A service that first grows to within a fork's size of its limit in 100 ms is still at risk.

**Cost.** Services with tight limits need a pause. In a pod, one of 24 MiB is forked only with 332 MiB to spare.

**Test.** `TestAForkLeavesItsParentRoomToGrow` and `TestWhoMayDieForAFork`.
