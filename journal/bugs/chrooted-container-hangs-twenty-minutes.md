# A hung container that had called `chroot` was not restarted

Found by a model tester of the change that had nodes count grace periods. It failed its liveness probe, and stayed past its grace period.

**Cause.** The node looked for the hook's note below the process's root.

**Fix.** It climbs to the container's own root first.

**Test.** The containers of the tests in internal/kube/grace call `chroot`.
