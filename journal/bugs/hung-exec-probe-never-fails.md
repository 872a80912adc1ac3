# A hung exec probe never gave its verdict

Found by a model tester of Kubernetes. The probe was a shell's pipeline, and the hung pod stayed ready.

**Cause.** The timeout killed only the shell. Its children kept the helper's output open, and the runtime waited for that.

**Fix.** The command has a process group and a pipe of its own, and a timeout kills the group.

**Test.** `TestATimeoutEndsACommandsChildren` in internal/kube/pod.
