# One early failure delayed readiness by a whole period

Found by a model tester of the change that had nodes count grace periods. A pod took 41 s to be ready, and not 2.

**Cause.** Kubelet also probes between periods, and the helper held every try after a failure for a period.

**Fix.** The helper waits only for as long as kubelet did, in fleet time.

**Test.** `TestAProbeThatKubeletRunsEarlyDoesNotWait` in internal/kube/pod.
