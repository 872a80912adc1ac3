# Someone's capture made a step fail

Found by two model testers: one in a control run with no fault, with `until`, and one with `next` (capture-fails-step).

**How it showed.** With a capturing breakpoint on a step's way, between 6% and a quarter of the steps failed with "the fleet is running again", and lost their request.

**Cause.** A capture delays and releases its request's reply by writing a word in the process. Every write ended the process's moment, and a
reader that was planning the step in that moment was refused. A stop's first stack could fail in the same way.

**Fix.** A write still begins a new moment, so that readers fetch afresh. But a reading that is under way is now spoilt only by a thaw or a user's `set` (`Local.IsAsAt`).

**Test.** `TestStepsOverACapturingBreakpointFinish` in e2e/inspecting.

**Cost.** None.
