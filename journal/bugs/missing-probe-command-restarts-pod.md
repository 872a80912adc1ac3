# A probe whose program was missing restarted its container

Found by a model tester of Kubernetes. Without lull, kubelet discards a try whose command cannot start.

**Cause.** The helper reported that as a failure.

**Fix.** No exit status makes kubelet discard a try. So such a liveness probe passes, a startup probe tries again with no verdict, and a readiness probe still fails.

**Cost.** Kubelet records no event for the first two. A ready container whose readiness command stops being startable becomes unready.

**That fix passed a script whose interpreter is missing,** as a model tester of the operator's tools found. runc only looks the file up before it calls the command started, so that is a failed try. It now is under lull too, and so is every other error of `execve`, such as an interpreter with no x bit. A lack of processes, memory or descriptors still counts as no start.

**Test.** `TestAProbeThatCannotStartRestartsNothing` in internal/kube/pod.
