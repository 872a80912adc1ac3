# A hung container is restarted late while its node's agent is away

Open.

Found by a model tester of the change that had nodes count grace periods. The container failed its liveness probe, ignored SIGTERM, and stayed past its grace period.

**Cause.** Kubelet has the lengthened period, and only the agent's pod ends it sooner. The hook cannot, since the first process of a PID namespace takes no SIGKILL from inside.

**Considered.** Undoing the change. [A pause would then kill a container while it saves its data](pause-kills-restarting-container.md), which is worse.

**Test.** `TestShop`, in its step "known bugs". It needs a cluster.
