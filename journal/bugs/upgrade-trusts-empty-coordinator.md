# A move to new nodes lost a stored snapshot once the old nodes were deleted

Found by a model tester of Kubernetes. `helm upgrade` moved the coordinators to a new pool, and each old node was deleted as it fell empty. The controller replaced one every 20 s, though none had caught up.

**Cause.** It took a pod that is not ready to be waiting on its own disk, unless another node had its label. The label goes with a deleted node.

**Fix.** While any coordinator has a label, one that has none counts as empty until it is ready.

The fifth release gives its nodes the same labels, so this holds for an upgrade from it too. That is read from its code.

**Test.** `TestCoordinatorsAreReplacedOnlyWhileTheStateIsSafe` in internal/kube/control.
