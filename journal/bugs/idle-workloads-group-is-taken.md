# A pod can take the group of a workload that has none

Open. On Kubernetes, a login gets each group whose pods are all in namespaces in which its user may exec.

**How it shows.** A workload is scaled to zero. A user of another namespace starts a pod with the same group's name, logs in, and may read that workload's earlier hits and snapshots.

**Cause.** The controller knows a group's namespaces only from the pods that exist. A hit has its group, but no namespace.

**To try.** Store each group's namespaces in the cluster, for as long as the coordinator keeps any hit of it. They must outlive the controller, and an administrator needs a way to free a name.

**Test.** `TestALoginDoesNotGetTheGroupOfAnothersWorkloadThatHasNoPod` in `internal/kube/control` is expected to fail.
