# A colleague's record used up a snapshot's breakpoint

Found by a model tester of snapshots. Her record took all the room for drafts, so the snapshot failed.

**Cause.** That error, which passes, counted as a full disk.

**Fix.** It leaves the breakpoint for the next pass.

**Cost.** None.

**Test.** `TestASnapshotThatOthersCrowdOutLeavesItsBreakpoint`.
