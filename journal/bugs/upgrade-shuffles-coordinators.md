# A Helm upgrade moved all three coordinators to empty disks

Found by a model tester of Kubernetes. After a change of `nodeSelector`, Helm reported success, and no coordinator had the fleet's key.

**Cause.** Three StatefulSets updated at once, and each pod moved its home's label before it had any state.

**Fix.** The StatefulSets use `OnDelete`, and the controller deletes one outdated pod while the other two have the state. A label moves only once its coordinator is ready. If none is ready, those that are away from their homes are deleted, so that they return.

**Considered.** Waiting for each new pod to be ready before the next. A release that cannot talk to its predecessor would then wait for ever, so a pod that has run on its own disk for 20 s also counts as having the state.

**A wrong guess.** `rollingUpdate: null` in the chart was to remove that default from an installed StatefulSet. Helm 4 applies on the server, which leaves a field that nobody owns, and the upgrade failed. A hook now patches it first.

**Cost.** `helm upgrade --wait` returns before the coordinators are replaced, and `kubectl rollout status` cannot follow them.

**Test.** `TestCoordinatorsAreReplacedOnlyWhileTheStateIsSafe` in internal/kube/control.
