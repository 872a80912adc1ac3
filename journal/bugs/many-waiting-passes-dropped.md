# Past a million waiting passes, the oldest were deleted in silence

Fixed by [counts-in-the-log](../counts-in-the-log.md). The host reports the time of the first pass that had no room. The count ends at that time, so its hits are a whole prefix, and `lull breakpoints` says so. A dead host no longer causes the wait, since a share does not keep it in the fleet.

**Tests.** TestAPassThatHasNoRoomToWaitEndsItsCount in agent/outbox, and TestNoPassIsCountedFromTheEndOn in hitcount.

The rest of this file describes the design before that.

Found by a model tester of the core. With a host that had a share away, `% 10000` listed 100 of 120 hits, and nothing said so.

A breakpoint's passes wait on the disk one record each, up to a million, and the oldest made room.

Now the oldest stay, since with `--times` or `--hit-count N` they are the hits. Later ones are counted as skipped, with the reason, and the host that is waited for is named.
But a hit among those later ones is still not listed. Lifting the limit would fill the disk, at about 400 bytes a pass. Keeping runs of numbers would bound that, but a hit would then have no id, process or time to be listed with.

`TestNoWaitingPassIsGivenUp` checks the count of skipped passes, and is expected to fail for the rest.
