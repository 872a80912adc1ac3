# A snapshot that was lost as it was taken used up its breakpoint

Found by two model testers. Killing the hit's agent 0.1 to 0.3 s into a record of 200 steps left a capture with no stack, in 3 of 3 runs, and the breakpoint cleared itself. A snapshot whose leader died said that it was not kept, and did the same.

**Cause.** Only a hit that gave way to a step [returned its place](step-spends-others-breakpoint.md) under `--times`. A breakpoint also ended as soon as its last hit was listed, which is before that snapshot is safe.

**Fix.** A hit that has no snapshot because of a lost host, daemon or pause, or that became a capture, is `let_go`. One that failed as the next would, as on a full disk, still counts.
While its last snapshot is being stored, a breakpoint is disarmed and not listed, and it comes back if that is lost. The coordinator lists the outcome itself, since the hit's agent may be what was lost.

**Considered.** Leaving the breakpoint armed until then. Each pass of a hot line would wait for its verdict, and a pausing one would keep the horizon engaged.

**Test.** `TestALostSnapshotDoesNotUseUpItsBreakpoint` in e2e/snapshots.
