# Forty users' snapshots held one transaction's lock for 560 ms

Found by a model tester of many users on one fleet. Each was at another row, and within its own limit.

**Cause.** Delay was budgeted only for each breakpoint.

**Fix.** An agent sums the waits of each request in each process, over all breakpoints. Past `--snapshot-wait` a snapshot is only a capture, says why, and leaves its breakpoint. Past half as much again, a pass is listed unread. A quarter of the time for which the request runs is taken off. One sum for a whole process was considered, but one user's busy breakpoint would then starve all others. Waits in [separate calls](many-calls-delay-transaction.md) are summed too.

**Cost.** A trace of the goroutine for each capture and snapshot, and unread hits in such requests.

**Test.** `TestARequestIsDelayedOnlySoLongInAll` and `TestWaitsAddUpForEachRequest`.
