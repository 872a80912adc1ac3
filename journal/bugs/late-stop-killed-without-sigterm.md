# A deleted pod that kubelet got to late was killed with no SIGTERM

Found by a model tester of Kubernetes. Kubelet was stalled, or ran another container's long `postStart` hook. No pause was involved.

**Cause.** The controller had the node count the grace period from the deletion. Kubelet counts from when it begins the stop.

**Fix.** The controller waits for kubelet's `Killing` event for that container.

**Cost.** The controller watches those events in all namespaces. Kubelet may drop one, as after 25 events of one pod.
A container that ignores SIGTERM, and whose hook leaves no note, then stays up to `longestPause` longer.

**That fix made a deleted namespace hang** for 20 minutes, as a model tester of the operator's tools found. Such a namespace takes no events.
There, a container that has no hook to count with, which is an ephemeral one or one of the fifth release, is counted from the deletion again. A late kubelet can still cost it its SIGTERM.

**Test.** `TestAGracePeriodCountsOnlyOnceKubeletBeginsTheStop` in internal/kube/control.
