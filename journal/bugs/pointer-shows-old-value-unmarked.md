# A pointer to a local showed an old value, with no mark

Found by a model tester of the bugs that the project admits.

**How it showed.** After an inlined setter in a range-over-func body, `o.cents` was 50 and `p.cents` was 5, where `p` is `&o`.

**Cause.** The next line's arithmetic, and so its trap, came before the setter's move to the slot. Only a read by the variable's own name made up for that.

**Fix.** In kept code, a slot that an earlier line has yet to write counts as unsettled, so a value that is read from there is marked as inferred.

**Cost.** Such a value is still old. A condition that may read it gets a warning.

**Test.** `TestAPointerToALocalWithALateStoreIsRightOrMarked` in internal/reader/inspect.
