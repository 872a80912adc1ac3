# The leader orders, and does not carry

## The problem

Every snapshot went from its hosts through a reader to the leader, and from there to both followers. On 64 machines that was 29 MB a snapshot, and 36 GB in ten minutes on each coordinator.
The quota evicted the first snapshot after 104 s, where a day was wanted. A day at two a second would be 5 TB on each coordinator, while the hosts' disks stood empty.

## Options

| Option | Judgement |
|---|---|
| Larger coordinators | The leader's link and disk still carry everything, three times over. |
| An S3-compatible store | See below. It is slower, and one more thing to run. It would suit hosts with no disks. |
| Each writer pushes to a fixed mirror | Mirroring, repair and hand-over would be three protocols, and one host would feed a whole repair: 20 GB take 200 s at 100 MB/s. |
| Erasure codes | They save a quarter to a third of the disk. But a reader wants 32 KB from one place, and a fleet may have one host. |
| Places known only from inventories, as in GFS | With one silent host, nothing could ever be called lost, and a hit could not name the hosts that have it. |
| **The leader tells a store to fetch** | One call does the second copy, the repair, the mending, the hand-over and the relief of a full disk. |

## The design

- **`segment`** is the store, which hosts and coordinators both run. A frame is one block in AES-GCM, under a CRC that needs no key. So a holder can check and pass on what it cannot read.
- **`segment/placement`** has one rule: a segment should be whole on its two best places, and then on no other. A second machine counts most, then a host before a coordinator, then a place that has it already, and last a rendezvous hash weighted by free bytes.
- **`coordinator/segments`** makes the calls, and commits each segment's key, length and places.
- **`coordinator/archive`** puts old binaries in segments too.
- **`coordinator/snapshots`** commits manifests, and counts the references to each segment. A delta names all its bases' segments, so a base stays while anything needs it.

A heap has a segment of its own, since it may go after an hour. Request pages share a stream for each host, or a day would have 1.7 million more files.

A copy is mended in place and never cut short, so two copies that are damaged in different frames mend each other. Each inventory fences off earlier drops, so a drop that was delayed cannot delete a copy that has been counted since.

Files of earlier releases are read where they are until they expire, and saved files keep that format. Converting them would have copied up to 40 GB at an upgrade, and made `lull open` copy its file twice.

## Against an S3-compatible store

SeaweedFS 4.18 had two volume servers, `-replication=001` and `-fsync`, on loopback, with no TLS, signatures or encryption. Segments had all their sealing and TLS, and the index's commit to one disk.
Both ran on the same four cores and one virtual disk. Each cell is the range of three means of 30 (`go test ./internal/coordinator/segments -bench . -s3 URL`).

| ms | Segments | SeaweedFS |
|---|---|---|
| 64 KiB, to two synced copies | 2.6 to 2.9 | 3.7 to 3.8, and 275 in the run that made its volumes |
| 1 MiB | 13.5 to 13.7 | 17.4 to 17.9 |
| 7 MiB | 57 to 60 | 105 to 110 |
| Reading 32 KiB | 0.19 to 0.29 | 0.82 to 0.96 |

Its two processes had 486 MiB resident. A bucket would end the loss of snapshots with two hosts, and the hand-over. But a stack takes tens of reads one after another, and a cloud's bucket is further away than loopback; that was not measured.
Hosts with small disks need no bucket: placement goes by free bytes, so others hold their share, and a host needs room only for what it is writing. A bucket could be one more place with the same four calls. It is not built.

## Measured

| What | Result | How |
|---|---|---|
| Writing 4 MiB and then copying it | 108 to 135 MB/s, of which nine tenths is CPU: 44% in system calls, and the rest in three passes of AES and in copies | `BenchmarkWriteAndCopy` |
| Repairing 250 MB with seven stores on four cores | 0.7 to 1.9 s, after the wait for the host | `BenchmarkRepair` |
| Repairing 20.9 GB on 64 hosts of 100 MB/s, **simulated** | 15 s, of which 9 are to notice and to wait | `TestALostHostIsRepairedByAllTheOthers` |
| Real processes: a host destroyed and the leader killed at once | Two copies again after 6.3 s, of a few tens of MB | `TestStoredSnapshotsOutliveFaultsUnderLoad` |
| A new leader takes up a day's 172,800 snapshots | 2.0 s and 158 MiB | `BenchmarkOpenADay` |

## What still passes the leader

The target was under 1% of the bytes, and it is **missed**. `bench/crowd` took 60 snapshots, ten services deep, of a small Fernhill of 25 processes on three hosts, and read each one's stack.

| For each snapshot | MB |
|---|---|
| Heaps, as deltas | 0.56 |
| Requests' own pages | 0.57 |
| Segments on or through the leader | 0 |
| All that the leader read, by `rchar` | 0.50 |

That is 44% of these small snapshots, and would be 1% only of one of 50 MB. It was not broken down. The largest known part is the stack that is stored with the hit until the snapshot is safe: its ten images come from their hosts, and once more from the hit's.
The way to end that is to commit a manifest with only the requests' own pages first, which takes a few milliseconds, and to add the heaps later. It is not built.

At that size, a day of request pages at two snapshots a second is 3.1 GB on each of 64 hosts, with both copies.

## On 66 machines

With 600 real-sized processes and 250 engineers, a snapshot stored 47 to 56 MB. It was safe 2 to 4 s after it could be read, at the median, and 20 to 24 s at the 99th percentile.
Writing one process on its host took 0.6 to 0.8 s at the median and 7 s at the 99th, and a snapshot waits for its slowest. The second copies were not timed apart.

Two waits were needless. `lull snapshots` waited 5 s for whoever was storing, and now waits only for its caller's. Locating a segment took 3.3 to 4.5 ms, where the leader checked its lead each time, and it no longer does. Neither was measured again there.

## What went wrong

- **The first leader kept every manifest in memory,** as the old one did. A day took 18.6 s and 1.8 GB to open, which no failover allows. It now keeps a summary, and reads a manifest when one is needed.
- **The simulation found a drop that raced a fetch.** A spare copy was dropped while a check of it was in flight, the check's late reply counted it again, and a real copy was then dropped as the spare. Two seeds of 200 showed it.
- **At 1,500 seeds it found another.** A copy was marked for dropping again while its drop was in flight. That stale mark later deleted a new copy on the same place.
- **At 4,000 seeds, a leaving host gave up too soon** on a segment whose fetches had failed long before. Failures are now forgotten when the places change.
- **A first, weaker referee missed two of six planted flaws,** and that race. It asked only that no drop take the last copy. It now asks that none leave fewer than two, unless that segment has just lost one.
- **A leaving host gave up at once** if no other place had been listed yet, as just after an election. It now waits for 5 s of that.
- **Tests held snapshots back by halting the reader,** which no longer packs them. They now stall the hosts' disks with fanotify. A frozen file system would keep the agent from being killed.

## The price, and what stands in the way

- Second copies are spread over all hosts, so any two hosts that are destroyed before a repair ends share some segments. A delta needs its bases, and a snapshot all its processes, which multiplies that. A third copy would cost half as much disk again.
- A lone coordinator's snapshots used to outlive its database. Their keys are now in it.
- A backup passes every segment through the leader, and a restore needs them all on one disk.
- The index of segments is JSON and wholly in memory. Its time to open with a day's segments was not measured.
- `lull snapshots` has no pages, so a day's list is very long.
- A new leader does not take over snapshots that were still being written, though their bytes may be on the hosts.

Outside tests, this added about 4,900 lines of Go and removed about 1,200, moves included. It deleted the drafts on coordinators, the sums of chunks, and the packing through a reader. The queue of `coordinator/backlog` stays, since users still take turns on a host.
