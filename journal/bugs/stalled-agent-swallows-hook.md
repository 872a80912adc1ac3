# A hook's command never ran while its node's agent was stalled

Found by a model tester of the change that had nodes count grace periods. With the agent and its supervisor stopped, the hook used up the grace period.

**Cause.** The command [joined the fleet](pause-uses-up-exec-hook.md) if the agent's socket took a connection, which the kernel does for a stopped agent too.

**Fix.** The helper ends its side of that connection, and waits up to a second for the agent to end the other. Otherwise the command runs outside the fleet.

**Test.** `TestAHooksCommandJoinsTheFleet` in internal/kube/pod.
