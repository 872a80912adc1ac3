# An upgrade moved a lone coordinator away from its only copy

Found by a model tester of Kubernetes. With no storage class, and the coordinator's node cordoned, `helm upgrade` had its pod replaced. The new one started on another node, with an empty disk.

**Cause.** The controller deletes pods, so the disruption budget that refuses a drain is not asked.

**Fix.** It leaves a lone coordinator on a cordoned node whose disk has its home.

**Cost.** That coordinator keeps its old release until the node is uncordoned.

**Test.** `TestCoordinatorsAreReplacedOnlyWhileTheStateIsSafe` in internal/kube/control.
