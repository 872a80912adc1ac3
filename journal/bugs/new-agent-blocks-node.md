# A replaced agent blocked every pod on its node

Found by a model tester of Kubernetes. While some container was stopping, the agent's pod was replaced. No pod started there until that container had ended.

**Cause.** containerd 2.2 holds NRI's lock for reading through each whole stop. A plugin that registers waits to write it, and every later start or stop waits behind the plugin. Hanging up does not end that wait.

**Fix.** Before it registers, the plugin asks the API server for its node's deleted pods, and for kubelet's `Killing` events. It waits until no such container runs.

**What is left.** The runtime tells nobody that a stop is under way. One that begins between the question and the registration is missed, and so is that of a pod that was deleted with `--force`.

**Cost.** The agent's pod has a service account that may list pods and events. While the plugin waits, new enrolled pods wait in `Init`, and a container that restarts is outside the fleet, and is named.

**Test.** `TestContainersThatAreBeingStoppedAreFound` and `TestThePluginRegistersOnlyOnceNothingIsStopping` in internal/kube/node.
What is left is open. `TestShop` tries a forced deletion in its step "known bugs", which did not show it in one run.
