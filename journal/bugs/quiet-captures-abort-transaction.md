# Ten quiet captures held one transaction's lock for 350 ms

Found by a model tester of many users on one fleet. They were on different lines of one loop.

**Cause.** Each quiet breakpoint was exempt from every budget.

**Fix.** As in [many-snapshots-abort-transaction](many-snapshots-abort-transaction.md). After a refusal, threads of that process do not wait at that breakpoint for 10 ms.

**Cost.** Other requests' hits of it in those 10 ms are unread too.

**Test.** `TestARequestIsDelayedOnlySoLongInAll` and `TestWaitsAddUpForEachRequest`.

**Tried.** Refused passes were charged too at first. The debt of a flood then outlasted it, and a breakpoint that had been narrowed stayed unread.
