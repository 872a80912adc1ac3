# A hook's command never runs while its node's agent is stalled

Open.

Found by a model tester of the change that had nodes count grace periods. With the agent and its supervisor stopped, the hook used up the grace period.

**Cause.** The command [now joins the fleet](pause-uses-up-exec-hook.md) if the agent's socket takes a connection, which the kernel does for a stopped agent too.

**A fix to try.** Give `lull run --or-outside` a limit on its wait.

**Test.** None yet. It needs a cluster.
