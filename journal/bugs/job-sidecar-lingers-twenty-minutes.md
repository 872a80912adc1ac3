# A finished Job's sidecar lived for 20 minutes more

Found by a model tester of Kubernetes. The sidecar ignored SIGTERM. No pause was needed.

**Cause.** The lengthened grace period was given back only to deleted pods.

**Fix.** [The node now counts every grace period](../kubernetes.md#grace-periods), from the container's own hook, which kubelet runs at every stop.

**Cost.** Each sidecar may get 3 s more than kubelet would give it.

**Test.** `TestAHookLeavesTheRestOfTheGracePeriodToTheNode` in internal/kube/pod, and `TestSidecarsAndProbesKeepTheirOwnGracePeriods` in internal/kube/webhook.
