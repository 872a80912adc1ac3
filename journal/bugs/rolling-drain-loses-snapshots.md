# Three drains in a row lost a stored snapshot

Found by a model tester of Kubernetes. With homes on the nodes' disks, each drain passed the disruption budget in 8 s, and afterwards no coordinator had the snapshot.

**Cause.** A coordinator's pod was ready as soon as its port was open.

**Fix.** The readiness probe asks the leader whether this coordinator is ready, as `lull status` does.

**Cost.** A drain waits for as long as the snapshots take to copy. With no leader, no coordinator can be evicted.

**Test.** `TestACoordinatorIsReadyAndAtHomeOnlyOnceItHasCaughtUp` in internal/kube/install.
