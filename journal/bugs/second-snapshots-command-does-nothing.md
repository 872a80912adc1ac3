# `:snapshots`, entered again soon after a snapshot, armed nothing

Found by a model tester of the clients. Within about 2 s of the hit, the console said that the breakpoints took snapshots, and the next request was missed.

**Cause.** The adapter skipped a breakpoint that it believed to be armed, and learnt of its end only at a periodic check.

**Fix.** It asks the coordinator first, as it does when the editor sets breakpoints, and fails if there is no answer.

**Test.** `TestTheConsoleArmsASnapshotRightAfterTheLast` in e2e/frontend.
