# `lull snapshots` failed for a snapshot that had been discarded

Found by a model tester of the latest fixes. It came with the fix for [lost-key-deletes-backups](lost-key-deletes-backups.md).

**How it showed.** Only `identity.pem` was replaced. A snapshot from before was discarded, and the coordinator restarted. `lull snapshots` then failed with "snapshots may be missing", though none was.

**Cause.** The backup under the earlier key was never dropped, and only the coordinator's memory knew that it had had that snapshot.

**Fix.** An earlier key's backup of a snapshot goes once a host that stays has one under the present key, or once the coordinator has removed that snapshot. Backups of binaries stay, since a snapshot that is missing may need them.

**Cost.** Putting the earlier key back no longer brings back such a snapshot from the hosts. The present key does.

**Test.** `TestAnEarlierKeysBackupGoesOnlyOnceItIsNotNeeded` in internal/coordinator/backup.

**What is left.** If the host with the earlier backup is away from the change of key until after the discard and a restart, the command still fails. `lull forget earlier-key` ends that.
