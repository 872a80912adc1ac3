# A snapshot goes with the coordinator's disk, until it has a backup

Fixed by [blobs](../blobs.md). With three coordinators, a snapshot is `storing` until two have it and its binaries. A lone coordinator has one disk, which is a stated limit.

**Tests.** TestASnapshotOutlivesEveryCoordinatorsDisk and TestASnapshotIsStoringUntilASecondCoordinatorHasIt in e2e/sharing.

The rest of this file describes the design before that.

Known from the manual, which said that `snapshots` was their only copy.

**Fix.** `coordinator/backup` gives one host a sealed copy of each snapshot and of its binaries. It prefers another machine, and then the oldest host.
A backup never changes, and an agent names its own as it joins. The coordinator reads any that it does not know before it may drop it, so an old or empty disk needs no special case.

| Trap | Answer |
|---|---|
| A short list looks whole | `snapshots` fails until every host has called and been read. |
| A discarded snapshot returns from a host that was away | `discard` leaves a note, on the disk and on a host. None is restored until every host has called, since any may have that note. |
| An expired one returns | A backup has its snapshot's time. |
| A restored one evicts a newer | It takes its place by age. |
| The host with the backup leaves | Another gets it at once, or after 10 s if that host only went silent. |
| A host's disk is full | It refuses below a tenth or 1 GiB free, and the next host is tried. |
| Copying delays a stop or a resume | Nothing waits for it. It runs at 50 MiB/s at most, and stands still until every host runs again. |

**Cost.** One host's disk holds as much as the coordinator's `snapshots`, with the binaries. `snapshots` fails while a host has not called since the coordinator started.

**Left.** A snapshot is shown before it has its backup; `backup` in `lull snapshots --json` says when it has. Waiting was rejected on paper: a kept stop's reader would wait for every later pause.
