# `helm upgrade --set coordinators=1` left a fleet of three with no majority

Found by a model tester of Kubernetes. Helm deleted two coordinators and reported success.

**Cause.** The chart looked up the installed number only if no value was given.

**Fix.** It always looks, and fails if the value differs.

**Test.** `TestTheChartKeepsTheCoordinatorsState` in e2e/kubernetes.
