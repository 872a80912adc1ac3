# A member hid an outsider of the same name

Found by a model tester of Kubernetes. Two namespaces each had a pod `db-0` on one node, and `lull status` did not name the one that was outside.

**Cause.** Containers were matched to members by node and name.

**Fix.** The agent reports each member's container, from its cgroup, and the controller matches on that.

**A first try** counted the members of each node, group and name. A wrapper shares all three with its program, so it could still hide a namesake.

**Test.** `TestEveryOutsiderIsNamed` in internal/kube/control.
