# A pod that drained for a long time ended every pause

Found by a model tester of the change that had nodes count grace periods. It had been deleted `longestPause` ago, though the fleet had run since.

**Cause.** The controller assumed that a deleted pod still needed its whole grace period.

**Fix.** It asks the node how much is left.

**Test.** `TestAPauseEndsBeforeKubeletKillsADeletedPod` in internal/kube/control.
