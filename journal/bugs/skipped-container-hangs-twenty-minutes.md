# A hung container that was skipped took 20 minutes to restart

Found by a model tester of Kubernetes. It failed its liveness probe, and ignored SIGTERM.

**Cause.** It had the pod's lengthened grace period, and nothing gave that back.

**Fix.** [The node now counts every grace period](../kubernetes.md#grace-periods). A skipped container gets the hook for that, and nothing else.

**Test.** `TestAPodIsPrepared` in internal/kube/webhook.
