# Lasting overload turned snapshots into pauses, which skipped the queue

Found by ten minutes of `bench/crowd --fleet overloaded --rate 600` on four cores. The clock's rate was 0.07, and 33 of 3,568 snapshots were whole.

**Cause.** The queue at `break` went by the last snapshot's cost, and forgot that after 2 s. So any stall let all who waited in at once.
Hosts then had their 128 forks, and called their members unfit. So new breakpoints paused, and those did not queue at all.

**Fix.** A breakpoint queues before its way is chosen. A cost counts for all who were waiting when it did. Each unsent snapshot past four adds 50 ms between two turns, up to a second.

**Result.** The rate was then 0.58, and 135 of 3,600 were whole. Hosts still fell behind at one a second, and transactions still aborted.

**Cost.** `break --snapshot` waits longer while hosts are behind. [Snapshots under overload](../snapshot-overload.md) has the figures.

**Test.** `TestAStallDoesNotLetTheWholeQueueIn` and `TestBreakpointsWaitWhileManySnapshotsAreUnsent`.
