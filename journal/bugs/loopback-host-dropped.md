# On Debian, the host beside the coordinator joins at a loopback address, and is dropped while it serves

Found by a model tester of the operator's tools.

**How it showed.** With the machine's name at 127.0.1.1, its agent joined as 127.0.0.1. While that agent was down, the other hosts tried their own loopback, were refused, and had it dropped.

**Cause.** The agent listens where its route to the coordinator begins, and [refusals were trusted](rejecting-host-dropped.md).

**Fix.** They no longer are. And an agent whose ticket has a name that resolves to loopback listens on every interface, so the coordinator lists it at the machine's own address,
where peers and readers can reach it. A ticket that says `localhost` or a loopback address still keeps the agent on loopback.

**Test.** `TestHostBesideTheCoordinatorCanBeReached` in e2e/churn.

**Cost.** Such an agent's port is now open to the network, as every other agent's is. With several interfaces the coordinator takes the first; `--advertise` names another.
