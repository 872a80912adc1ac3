# A snapshot that had been read while `storing` went with its leader

Found by the checker, in `verify storm` with seed 42 at c9f43fae. It flagged `recordings` and `commands` once each, for one hit of 262 whose stacks were shown.

**How it showed.** `lull stack` showed the hit's four processes, with `"storing": true`. The fault `old-disk-coordinator` killed the leader 166 ms later, and put an old disk back.
The next list of hits, 4.5 s after the reading, said "no snapshot was kept: the coordinator restarted". So did `lull stack` at the end of the run. No list had called the snapshot stored.

**Cause.** A snapshot with no pause can be read as soon as its processes have forked, and is safe only once two coordinators have its file. Only the leader knows which forks make up that file.
A snapshot's stack was not stored apart from the file, as a stop's is. So the stack went too, though the hosts were sound.

**Options.**

| Way | Why not, or its cost |
|---|---|
| The next leader finishes the job from the hosts' forks | The job would have to be in the log before the hit is listed. It does nothing for a lost host. |
| A reading waits for the disk | A large or far snapshot would be unreadable for seconds, or for as long as no second coordinator takes it. |
| Capture the running process before it forks | The request waits longer, and the stack is of another moment than the snapshot. |
| A reader notes the bytes that it reads for the stack | Listing a hit would wait for a reader. |
| **Each host makes its images from the fork** | One walk of 96 KiB for each process on the stack, after the request has gone on. The images travel to the hit's host and back. |

**Fix.** The reply that says a process is copied carries its images, made from the fork, or in the pause (`agent/lend/stacks.go`). The agent lists the hit with them, so they are in the commit that lists it.
The first reading of the stack waits up to 1 s for a second copy of the binaries, as a stop's does. Once the snapshot is safe the hit is listed again without the images, so that `discard` and expiry still leave no memory behind.

The first version lost frames in another way, which a reading of the checker showed. If a caller's host is lost while the snapshot is `storing`, the rest is stored, and the hit then gave up its images. Such a caller's images now go into the snapshot's file.

**What remains.** The rest of a snapshot is still lost with its leader, and its hit says so. A record is not shown until its job has waited 10 s for a second disk. Past that it is shown as `storing`, with no images.

**Tests.** `TestASnapshotThatWasReadWhileStoringOutlivesItsLeader` in e2e/sharing. `TestALostSnapshotLeavesTheStackThatAStopHas` and `TestACallerThatIsLostWhileStoringKeepsItsFramesUntilTheSnapshotIsDiscarded` in e2e/snapshots.
