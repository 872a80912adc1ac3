# Under `helm template`, coordinators silently got a node's own disk

- **Found by:** a model tester, who compared the chart's assumptions with Helm's behaviour.
- **How it showed:** A rendering had no volume claims, whatever the cluster's default class. Each rendering also had a new certificate, and 25 changed CA bundles.
- **Cause:** `lookup` gives nothing where Helm has no cluster. The chart took that for a cluster with no default class, and with no certificate yet.
- **Fix:** The chart uses the nodes' disks only if it has seen the cluster, or is told to with `storage.nodeDisk`. It makes no certificate. The controller does, and enters it in the webhooks' configuration.
  An upgrade that sees the cluster carries the certificate over, so that the webhooks go on answering.
- **Options left out:** Refusing to render without a choice of storage would break the usual case for the sake of the rare one, in which a claim only stays pending. cert-manager would be one more thing to install.
- **Cost:** The controller may update its own webhook configuration, and one Secret. Each replica reads both once a second.
- **Tests:** `TestWithNoClusterTheChartClaimsVolumesAndIsAlwaysTheSame`, `TestAnUpgradeKeepsTheWebhooksCertificate` and `TestReplicasServeOneCertificateThatEveryWebhookTrusts`.
