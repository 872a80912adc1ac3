# A pause used up a hook's `sleep`

Found by a model tester of Kubernetes. The service got SIGTERM after 1 s of its own time, and not 10.

**Cause.** The hook's command ran outside the fleet.

**Fix.** It starts through `lull run`, in the group `GROUP-hook`.

**Considered.** Waiting afterwards for as long as the command took in real time. A hook that only waited for the paused service would then use up the grace period.

**Test.** `TestAHooksCommandJoinsTheFleet` in internal/kube/pod.
