# An upgrade moved a lone coordinator away from its only copy

Found by a model tester of Kubernetes. With no storage class, and the coordinator's node cordoned, `helm upgrade` had its pod replaced. The new one started on another node, with an empty disk.

**Cause.** The controller deletes pods, so the disruption budget that refuses a drain is not asked.

**Fix.** It leaves a lone coordinator on a cordoned node whose disk has its home.

**That fix missed taints,** as a model tester of the operator's tools found. Node autoscalers taint a node that they retire, and delete it once it is empty. The controller now also waits for any taint that the next pod does not tolerate.

**It also stranded agents,** as the same tester found. They were replaced while the coordinator waited, and one with no services exits beside an older release. The chart now refuses a new image while the coordinator would wait.

**Cost.** A node with a lasting taint needs its toleration in the chart's values, even for `PreferNoSchedule`.

**Left.** The home's node is only preferred, so a node that is too full could still send the pod elsewhere. That was not run. [Other waits](waiting-upgrade-strands-agent.md) still strand an agent.

**Test.** `TestCoordinatorsAreReplacedOnlyWhileTheStateIsSafe` in internal/kube/control, and `TestTheChartReplacesNoAgentWhileALoneCoordinatorMustWait` in e2e/kubernetes.
