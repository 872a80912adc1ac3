# A move to new nodes lost a stored snapshot once the old nodes were deleted

Found by a model tester of Kubernetes. `helm upgrade` moved the coordinators to a new pool, and each old node was deleted as it fell empty. The controller replaced one every 20 s, though none had caught up.

**Cause.** It took a pod that is not ready to be waiting on its own disk, unless another node had its label. The label goes with a deleted node.

**Fix.** While any coordinator has a label, one that has none counts as empty until it is ready.

**Open.** The fifth release labels no node, so the upgrade from it must not also move the coordinators. Its first new pod is not ready until a second has the new release, and looks the same on its own disk and on an empty one.

**Tried.** Counting every pod with no label as empty. In the controller's test, an upgrade from the fifth release then never got past its first pod, even with no move. The pod would have to report what its disk has, which was not built.

**Test.** `TestCoordinatorsAreReplacedOnlyWhileTheStateIsSafe` in internal/kube/control, and `TestAnUpgradeFromTheFifthReleaseWaitsForACoordinatorThatHasMoved`, which is expected to fail.
