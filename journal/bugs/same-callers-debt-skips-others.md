# A batch's delay leaves other requests of its caller unread

Not fixed. Found by a model tester of [the fix for transactions](many-calls-delay-transaction.md): 5 and 13 of a colleague's 20 hits were unread, and said why.

**Cause.** A host cannot tell which calls belong to one untagged transaction, so it sums the delays of all that came by the same way.

**Considered.** Undoing that fix. A transaction was then held for 1.5 s, which is worse.

**Tried and undone.** A capture at a breakpoint that the delayed request had not passed was let through on trial, one at a time, and the coordinator's answer said whose it was. That costs a transaction one more wait.
The test of transactions still passed, but this bug's test showed in five runs of five. Why was not traced. It could never help at a breakpoint that both requests pass.

With the default limits, ten runs with batches of captures or snapshots left none of a colleague's 400 hits unread, so the test lowers `--snapshot-wait`.

**Test.** `TestATransactionsDelayLeavesItsCallersOtherRequestsRead` is an expected failure.
