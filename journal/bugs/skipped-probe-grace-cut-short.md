# A skipped container lost its probe's longer grace period

Found by a model tester of the change that had nodes count grace periods. The probe had 60 s and the pod 5, and the container was killed after 5.

**Cause.** Only a probe that the helper runs tells the hook its period.

**Fix.** Kubelet counts the periods of a skipped container's probes, and its hook gets the longest.

**Test.** `TestKubeletCountsTheGracePeriodsOfASkippedContainersProbes` in internal/kube/webhook.
