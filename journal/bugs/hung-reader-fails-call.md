# `break` could say that no reader runs while a hung one was being replaced

A lead from a model tester. With the real programs, four tries of it passed.

**Cause.** A call waited 3 s for a reader. The coordinator takes up to 2.5 s of that to kill its hung child, which left the next one 0.5 s to start.

**Fix.** A coordinator that runs its own reader adds those 2.5 s.

**Cost.** If that reader cannot start at all, the error comes after 5.5 s.

**Test.** `TestACallOutwaitsTheReplacementOfAHungChild` in `internal/coordinator/readers`.
