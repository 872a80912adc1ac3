# A probe's `$$` reached the service as `$`

Found by a model tester of Kubernetes. The service refused the header, so the pod was never ready.

**Cause.** Kubelet reduces `$$` in an exec probe, and the webhook escaped only `$(`. It also escaped hooks, in which kubelet expands nothing.

**Fix.** Every `$` is doubled in a probe, and none in a hook.

**Test.** `TestAPodIsPrepared` and `TestSidecarsAndProbesKeepTheirOwnGracePeriods` in internal/kube/webhook.
