# A discarded snapshot can be read again after three faults

Open. Found by reading the fix of [leaving-holder-takes-snapshot](leaving-holder-takes-snapshot.md), which caused it.

**How it shows.** A snapshot is discarded while the host with its backup is away. The host that has the note of that goes away too, and the coordinator loses its disk. The first host returns and leaves in good order.
`lull print --hit` then reads the snapshot, until the other host calls, which removes it. `lull snapshots` fails meanwhile.

**Cause.** A leaving host's snapshots are taken back at once, and nobody who is there knows of the discard.

**Why it stays.** Waiting for every host was the earlier rule, and lost snapshots that nobody had discarded. Keeping them unreadable until then needs a mark that outlives a restart, which has not been built.

**Test.** TestAHostThatLeavesGivesBackNoDiscardedSnapshot in e2e/sharing, as an expected failure.
