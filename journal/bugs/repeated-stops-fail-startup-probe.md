# Stepping used up a startup probe's tries

Found by a model tester of Kubernetes. A container that was allowed 30 s was restarted 3 s into its life, by its own clock.

**Cause.** Kubelet counts the period in real time, so a try was waiting at each resume, and failed at once.

**Fix.** The helper notes each failure, and starts the next try a period of fleet time after the last.

**Cost.** A second `emptyDir` in each enrolled pod.

**Test.** `TestFailuresAreAPeriodOfFleetTimeApart` in internal/kube/pod.
