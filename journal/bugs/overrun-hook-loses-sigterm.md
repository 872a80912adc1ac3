# A service whose hook outlasted its grace period got no SIGTERM

Found by a model tester of Kubernetes. Without lull it gets SIGTERM and 2 s, and saves its data.

**Cause.** The helper ran the hook with no limit, and the node sent only SIGKILL.

**Fix.** The helper ends the hook after the pod's own period of fleet time. Kubelet then sends SIGTERM, and the node waits 3 s.

**Test.** `TestAHookLeavesTheRestOfTheGracePeriodToTheNode` in internal/kube/pod.
