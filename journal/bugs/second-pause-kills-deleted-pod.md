# Two pauses in a row got a deleted pod killed

Found by a model tester of Kubernetes. Each was shorter than `longestPause`.

**Cause.** The webhook adds that time once, and kubelet kills the pod when it is used up.

**Fix.** Shortly before then, the controller ends the pause. It keeps the stop as a snapshot, and disables its breakpoint.

**Considered.** Adding a day. The namespace controller waits for half of the longest grace period before it looks again, so deleting a namespace could take 12 hours.

**What is left.** The controller does not know the deadline of a container that kubelet stops with no deletion.

**Cost.** A pause ends unasked, if a pod has waited for `longestPause`.

**Test.** `TestAPauseEndsBeforeKubeletKillsADeletedPod` in internal/kube/control.
What is left is open, and shown by `TestShop`, in its step "known bugs". It needs a cluster.
