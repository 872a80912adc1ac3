# Snapshots in a transaction's forty calls held its lock for 1.5 s

Found by reading, with [many-snapshots-abort-transaction](many-snapshots-abort-transaction.md), and then measured with a caller and two callees on three hosts. With no breakpoint it took 33 ms.

**Cause.** Waits were summed for each request in one process, and each call is a new request there.

**Fix.** Each caller's host names the work that waits there. The agent of a pass then tells the coordinator its wait, and gets back the sum for that work over all hosts.
It refuses later calls from the same goroutine by that sum. A token names only two callers, so for deeper calls it refuses all that have the same group, tag, trace and furthest named process, at a higher sum.
Summing by the calling goroutine alone would need no coordinator, but would take a connection's separate requests for one.

**Result.** That transaction took 351 and 402 ms on four busy cores. With two more hops it took 559 and 853, against 1,776 before and about 100 with no breakpoint. So [a part is still open](many-hosts-delay-transaction.md).

**Cost.** One more small call for each snapshot, and for each capture with callers. A loop that waits for over a fifth of its time has unread hits, and so may other untagged requests by the same way meanwhile.

**Test.** `TestATransactionOfManyCallsIsDelayedOnlySoLongInAll` and `TestACallersWaitsAddUpOverAllHosts`.
