# A pause got a container killed while it saved its data

Found by a model tester of Kubernetes. It had failed its liveness probe, and the pause outlasted its grace period.

**Cause.** The webhook gave probes the pod's own period, which kubelet counts in real time.

**Fix.** [The node now counts every grace period](../kubernetes.md#grace-periods). Probes have the lengthened period too. One with a period of its own notes that when it has failed for good.

**Cost.** While its node has no pod of lull's, a hung container that ignores SIGTERM is not restarted before `longestPause`.

**Test.** `TestAProbesOwnGracePeriodCountsOnceItHasFailedForGood` in internal/kube/pod, and `TestAPodIsPrepared` in internal/kube/webhook.
