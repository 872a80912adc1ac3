# lull's helper counted against a pod's limit on its disk

Found by a model's reading of the webhook. Kubelet adds `emptyDir` volumes to a pod's use, so the helper alone would get a pod with a limit of 5Mi evicted.

**Fix.** A pod's limit is the larger of its containers' sum and any init container's. Where that sum is under 100Mi, the gate's limit is 16Mi more.

**Considered.** Raising every limit. A LimitRange whose default is also its maximum would then refuse all pods.

**Test.** `TestTheHelperDoesNotUseUpASmallLimitOnDisk` in internal/kube/webhook. The test cluster evicts nothing, so the eviction itself was not seen.
