# A pod whose node has had no agent for two minutes starts outside the fleet

Open. Found by a model's audit of the tests. The pod is never armed or paused, and `lull status` names it.

**Cause.** Its gate gives up, so that a broken lull does not keep a node's pods from starting.

**Considered.** Waiting for good. A pod that was made before an uninstallation would then never start on its node.

**Test.** `TestShop`, in its step "without the agents". It needs a cluster.
