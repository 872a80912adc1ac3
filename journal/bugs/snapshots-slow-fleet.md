# Snapshots kept the brake on, and under load were cut short

**How it showed.** One snapshot a second of a service with 100 MB, on a nearly idle host of two cores, held the whole fleet at a quarter of its rate. With more, hosts' buffers filled, and copies had only a few MiB.

**Causes.** Sending a copy was charged to the governor, as a flood of hits is. Every snapshot sent and packed the whole process again. A copy waited a second for room, and then took what there was.

**Fix.** See [the queue](../snapshot-queue.md). Each snapshot still costs the fleet its pause and the ramp after it.

**Tests.** TestSnapshotsQueueAndNoneIsCutShort in e2e/snapshots, TestASnapshotIsNoFloodAndHidesNone in agent/governor, and TestOnlyChunksThatWereWrittenGetNewSums in snapshot/dump. `bench/crowd` measures the rate.
