# A host whose service's port is behind a rejecting rule is dropped when its agent stops

Found by a model tester of services and tools.

**How it showed.** Only the load balancer was let in to the service. The agent was stopped, the other hosts were refused at both ports, and the fleet paused without the service.

**Cause, fix and cost** are those of [rejecting-host-dropped](rejecting-host-dropped.md): a refusal was taken for proof, and no longer is.

**Tests.** `TestHostWhoseLiveServiceRefusesIsKept` in e2e/churn; `TestAnyDoubtKeepsAHost`.
