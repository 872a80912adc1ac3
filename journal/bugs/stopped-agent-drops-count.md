# A host that stopped while the coordinator was down lost its counted passes

Found by a model tester of the operator's tools.

**How it showed.** With the coordinator down, a host's services and agent were restarted in good order. `--hit-count 100` then fired on pass 150, or 160, in silence.

**Cause.** An agent that ends with no service left removed its shared memory, counters and all, though it had not been able to report them. And the coordinator never saved a report that came within a second of the last save, unless another followed.

**Fix.** The agent leaves its folder to the next one unless the coordinator has every count. The coordinator saves such a report when its second is up, or as it ends.

**Tests.** `TestACountOutlivesAHostThatStopsWhileTheCoordinatorIsDown` and `TestACountThatWasShownOutlivesTheCoordinator` in e2e/sharing.

**Cost.** That folder stays in `/dev/shm` until the next agent, or the next boot.
