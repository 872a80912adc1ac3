# A second `kubectl apply` of a bare Pod is refused

Open. Found by a model's reading of the webhook. The pod is unharmed. Workloads' templates are not affected.

**Cause.** The webhook has changed the pod's probes and grace period. The second apply would put them back, and they cannot change.

**Considered.** Calling the webhook for updates too. Every change of an enrolled pod would then wait for lull.

**Test.** `TestShop`, in its step "known bugs". It needs a cluster.
