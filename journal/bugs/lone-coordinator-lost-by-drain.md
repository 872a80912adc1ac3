# A drain moved a lone coordinator away from its only copy, for good

Found by a model tester of Kubernetes. It started on the other node with an empty home, and did not return when its own node did.

**Cause.** The pod took its home's label along, so the preference pointed away from the state.

**Fix.** The label moves only once the coordinator is ready, and the controller sends a stray one home. A lone coordinator on a node's disk has a disruption budget, since a drained node is often deleted next. The chart refuses a `nodeSelector` that its node lacks.

**Cost.** Draining that node needs `--disable-eviction`.

**Test.** `TestCoordinatorsAreReplacedOnlyWhileTheStateIsSafe` in internal/kube/control, and `TestACoordinatorIsReadyAndAtHomeOnlyOnceItHasCaughtUp` in internal/kube/install.
