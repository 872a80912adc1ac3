# `set` was ignored by a literal of several lines

Found by a model tester of the fix for [set-ok-ignored](set-ok-ignored.md).

**How it showed.** At `return order{`, with a field on each line, `set id = 77` succeeded and the order had the old id.

**Cause.** Only the lines with code before the next call were checked for a load of the variable. A field's line can have no code at all.

**Fix.** Every later line that reads the variable must load it, or it counts as taking it from a register.

**Test.** Three more shapes in `TestSetsAgainstWhatTheCompilerAssumedAreRightOrRefused`.

**Cost.** A few more refusals; that test's limits on them still hold.
