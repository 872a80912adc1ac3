# A node has no agent while the coordinators' upgrade waits

Found by a model tester of the operator's tools, in an upgrade from the fifth release. A node's new pods waited for two minutes, and then started outside the fleet.

**Cause.** Nothing holds the agents' rollout until the coordinators are new. An agent with no services exits beside a coordinator of another protocol, and kubelet restarts it ever later.

**Fixed in part.** The chart refuses a new image while [a lone coordinator would wait](upgrade-evicts-lone-coordinator.md), and [a pause](new-controller-ends-pause.md) does not keep such an agent out.

**Open.** Three coordinators wait if too few nodes take new pods, as with two of three cordoned. So does a lone one whose node is cordoned just after `helm upgrade`.
The chart cannot tell where the scheduler will find room. The controller would have to replace the agents too, which was not tried.

**Test.** `TestTheChartReplacesNoAgentWhileThreeCoordinatorsHaveNoNode` in e2e/kubernetes, which is expected to fail.
