# A controller that had just started replaced a coordinator in a pause

Found by a model tester of the operator's tools. A `helm upgrade` that changed both the controller and the coordinators ended a pause within seconds.

**Cause.** The controller had no status yet, and took that for a fleet that runs.

**Fix.** No status counts as a pause, until it has lasted for 20 s.

**Decision.** A pause does not hold the coordinators back once an agent of the new image has exited. With another protocol it would exit for the whole pause, and kubelet's back-off would then leave its node's new pods outside the fleet.

**Cost.** While no coordinator answers, the first is replaced up to 20 s later. An upgrade from the fifth release can still end a pause.

**Test.** `TestCoordinatorsWaitForAPauseThatTheControllerHasYetToHearOf` in internal/kube/control.
