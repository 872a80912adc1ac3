# `set` was refused if a later call of several lines named the variable

Found by a model tester of the fix for [set-lost-in-literal](set-lost-in-literal.md), which caused it.

**How it showed.** 9 of 50 assignments that had worked were refused, with a reason that was untrue.

**Cause.** Such a call loads its arguments under the number of its first line, so the argument's own line seemed to take the variable from a register.

**Fix.** A load past the next call counts for the lines after its own too. Those 50 were not tried again.

**Test.** A shape that must be allowed, in `TestSetsAgainstWhatTheCompilerAssumedAreRightOrRefused`.

**Cost.** None.
