# A discarded snapshot could be read again after three faults

Found by reading the fix of [leaving-holder-takes-snapshot](leaving-holder-takes-snapshot.md), which caused it.

**How it showed.** A snapshot is discarded while the host with its backup is away. The host that has the note of that goes away too, and the coordinator loses its disk. The first host returns and leaves in good order.
`lull print --hit` then read the snapshot, until the other host called.

**Cause.** A leaving host's snapshots are taken back at once, and nobody who is there knows of the discard.

**Fix.** Such a snapshot is stored and backed up, but hidden until every host has called or is forgotten. An empty file beside it keeps that through a restart.

**Cost.** One that nobody discarded cannot be read meanwhile either, like those that are still on their hosts.

**Test.** TestAHostThatLeavesGivesBackNoDiscardedSnapshot in e2e/sharing.
