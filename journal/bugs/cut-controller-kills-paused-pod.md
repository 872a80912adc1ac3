# A controller that was cut off had a paused pod killed

Found by a model tester of Kubernetes. The pod had been deleted in the pause, and got no SIGTERM.

**Cause.** With no status, each replica took the fleet to be running, and the node obeyed at once.

**Fix.** [The node now counts every grace period](../kubernetes.md#grace-periods), on its own clock. The controller only says how long a container has.

**Test.** `TestGraceIsCountedInFleetTime` in internal/kube/grace.
