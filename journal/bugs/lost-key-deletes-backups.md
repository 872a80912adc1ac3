# Snapshots, departed hosts' hits and the audit log go with a lost key

Open, unless the key is found.

Found by a model tester of the operator's tools. The coordinator's whole home was lost. `hits` and `snapshots` succeeded without those, and the new coordinator deleted the hosts' backups at once.

**Cause.** The copies on hosts are sealed with keys that follow from `identity.pem`, and another identity's backups were taken for needless.

**Fix.** They are left alone, and come back if the old key is put back. The audit log's copies were not changed.

**Cost.** If it never is, they take room in `agent-backups` until someone removes them. So do those of a fleet that the host was in before.

**Left.** Without the key nothing can read them, which is what keeps them from the hosts. The lists do not say that something is missing, since another fleet's backups look the same.
A count that had hits on a departed host does not make up for them, and never finishes.

**Test.** TestASnapshotOutlivesALostKeyThatIsFoundLater in e2e/sharing. Its first half is an expected failure.
