# A probe that left a child behind restarted a healthy container

Found by a model tester of the operator's tools. The probe exited with 0 at once, and a `sleep` kept its output open past the timeout. About half of the tries failed.

**Cause.** The helper read the output to its end before it took the exit status, so the timeout met a command that had ended. The fix of [a hung probe](hung-exec-probe-never-fails.md) began that.

**Fix.** The helper takes the status first. As in containerd, a timeout neither fails a command that has ended nor kills its children.

**Cost.** Such a probe gives its verdict at its timeout, where containerd would wait for the children. One that writes after that finds its output closed.

**Test.** `TestATimeoutSparesACommandThatHasEnded` in internal/kube/pod.
