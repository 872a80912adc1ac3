# Snapshots, departed hosts' hits and the audit log go with a lost key

Fixed by [blobs](../blobs.md). Each of three coordinators has the key and all the data, and nothing is sealed on hosts any more. A lone coordinator that loses its home is refused until `lull recover`, which says what may be missing. `lull snapshots` no longer fails for backups of another key, which it once did though nothing was missing.

**Tests.** TestASnapshotOutlivesEveryCoordinatorsDisk, TestCapturesOfAHostThatLeftOutliveTheLeadersDisk and TestWhatOnlyHostsBackupsHaveIsImported in e2e/sharing.

The rest of this file describes the design before that.

Found by a model tester of the operator's tools. The coordinator's whole home was lost. `hits` and `snapshots` succeeded without those, and the new coordinator deleted the hosts' backups at once.

**Cause.** The copies on hosts are sealed with keys that follow from `identity.pem`, and another identity's backups were taken for needless.

**Fix.** They are left alone, and come back if the old key is put back. The audit log's copies were not changed.

In a fleet that has changed its key, `lull snapshots` says so and fails while a host has another key's snapshot that the coordinator has not had.
`lull forget earlier-key` deletes all backups of other keys, which nothing removed before.

**Cost.** Until then they take room in `agent-backups`. A snapshot that had been discarded, or is another fleet's, causes the same notice.

**Left.** Without the key nothing can read them, which is what keeps them from the hosts. `lull hits` and `lull audit` do not say that something is missing.
A count that had hits on a departed host does not make up for them, so its breakpoint stays until it is cleared or expires.

**Tried.** The same notice for `lull hits` failed TestNewIdentityTakesOverAfterAnIdleHost. A host that had left came back with all its hits, and their old backup still made the list fail.
A backup's name is a hash of its host and of how far that host's log had come, so a log that has grown since cannot be matched with it.
