# Pods that had waited in a pause stayed in `Init` after an uninstallation

Found by a model tester of Kubernetes, in 4 of 8 pods.

**Cause.** A node starts two such pods a second, and its agent was removed sooner. The rest then waited two minutes for it.

**Fix.** The uninstallation waits for the gates, for up to 45 s, before it stops the agents.

**Test.** `TestAnUninstallationWaitsForPodsAtTheirGates` in internal/kube/install.
