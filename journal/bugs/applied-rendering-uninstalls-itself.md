# A rendering that kubectl applied uninstalled lull at once

- **Found by:** a model tester, who piped `helm template` into `kubectl apply` on a real cluster.
- **How it showed:** The Job `lull-uninstall` ran with the rest, and deleted the webhooks, the agents and the coordinators. Without `--namespace` for kubectl too, the objects went to its default namespace, while their bindings and addresses named lull's.
- **Cause:** `helm template` prints hooks like any other object, and only Helm knows to keep them for later. Helm also fills in the release's namespace only as it installs.
- **Fix:** The chart has the Job only if it sees a cluster, or is told to with `uninstallHook`. Each object names its namespace.
- **Options left out:** Telling users to add `--no-hooks` leaves the usual command harmful. A suspended Job cannot be changed, so the next image's rendering would be refused.
  `--dry-run=server` was tried as the way to get the Job, but Helm then refuses objects that it does not own.
- **Cost:** A GitOps tool that runs `pre-delete` hooks from a rendering needs that value.
- **Tests:** `TestARenderingCanBeAppliedAsItIs`, and `TestRendered` on a cluster.
