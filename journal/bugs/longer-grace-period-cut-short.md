# A pod that was deleted with a longer grace period was killed after its own

Found by a model tester of the change that had nodes count grace periods. It had 5 s, was deleted with `--grace-period=60`, and was killed unsaved.

**Cause.** The hook knows only the manifest's period.

**Fix.** The controller tells the node to leave such a container to kubelet. A pod with a period of 0 leaves no note.

**What is left.** With no controller, the manifest's period counts. It also still limits the pod's own hook.

**Test.** `TestGraceIsCountedInFleetTime` in internal/kube/grace.
What is left is open, and shown by `TestShop`, in its step "known bugs". It needs a cluster.
