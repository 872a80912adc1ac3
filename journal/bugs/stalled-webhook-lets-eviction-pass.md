# One stalled replica of the webhook let an eviction end a pause

Found by a model tester of Kubernetes. The leading coordinator was evicted.

**Cause.** The API server asked one replica, once, and ignored its silence. A replica that could not reach the fleet also said yes.

**Fix.** The chart has ten entries for evictions. A replica that has had the fleet's answer marks the eviction, and the later entries are then skipped. A pod that is not enrolled no longer waits.

**Considered.** `failurePolicy: Fail` makes every drain depend on lull. A second disruption budget makes the API server refuse a pod's eviction with 500, on which `kubectl drain` gives up.

**What is left.** The API server picks a replica at random, so all ten tries may meet the stalled one: by calculation, once in 59,000 evictions.

**Cost.** With all replicas stalled, an eviction takes 20 s.

**Test.** `TestEvictionsWaitForAPause` in internal/kube/webhook.
