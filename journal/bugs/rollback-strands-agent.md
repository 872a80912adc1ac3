# Going back to the fifth release with Helm left a node with no agent

Found by a model tester of Kubernetes. Helm timed out, and the coordinators stayed on the newer image.

**Cause.** Two fields outlived the newer chart. The API server had copied the agents' `serviceAccountName` to its alias `serviceAccount`, and Helm deleted that account.
The upgrade's hook was a second manager of the coordinators' `updateStrategy`, so Helm left it at `OnDelete`.

**Fix.** The chart sets the alias too, and the hook gives up its field.

**Left.** From the fifth release, `helm rollback` to a revision of the sixth fails on `rollingUpdate`, with new agents and old coordinators. A model tester of the operator's tools found that. Nothing is lost, and `helm upgrade` mends it.
A rollback replays a stored revision, which has the hook that removes that field only if it was itself the upgrade. No fix was tried, and no test shows it.

**Test.** `TestARollbackBringsRollingUpdatesBack` and `TestARollbackTakesTheAgentsAccountAway` in internal/kube/install.

**Since then.** Upgrades go [only forward](../forward-only.md), so the hook, the alias and these tests are gone.
