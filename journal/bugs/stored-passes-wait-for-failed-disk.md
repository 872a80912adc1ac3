# Passes that wait on a disk stay there while it is stalled or full

Found by a model tester of disk and network faults. This is what is left of [stalled-host-disk-hides-logpoints](stalled-host-disk-hides-logpoints.md) and [full-disk-jams-waiting-passes](full-disk-jams-waiting-passes.md). The passes are listed once the disk works, and [a list names their host](first-list-lacks-logpoints.md) until then.

**Cause.** A stored pass leaves its queue by a write. `Outbox.Move` waits for a stalled one, and later passes that need a reader wait behind it. `JudgeOldest`, for passes that await their numbers, has no way round a full disk either.

**Tried.** No backlog now begins on a stalled disk, and `Move` goes round a full one. It cannot simply give up on a stalled write: the queue reuses its indexes, so a removal that is made twice could take a later copy.

A `Move` that leaves its one write pending, and sends the hits the usual way, was built and dropped. It sent all 200 stored passes of a test, but only 64 if one new pass came, since storing that pass stalls the queue too. Each pending removal also lets a kill [count a pass twice](waiting-pass-counted-twice.md).

**Test.** `TestStoredPassesLeaveAStalledDisk` in internal/agent/outbox expects the failure.
