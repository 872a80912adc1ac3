# A loop's counter that a literal captures read as the turn before

Found by a model tester of public bug reports.

**How it showed.** In `for i := 0; i < n; i++` with a literal that uses `i`, the body's first lines showed 0 0 1 2.

**Cause.** Since Go 1.22 such a counter is two variables of one name: this turn's, and the one that it is copied from. lull took the one that comes round the loop.

**Fix.** It came with [the kept variables](../kept-variables.md). `lull build` copies the counter at the top of each turn, and code that is not kept refuses a counter that may be captured.

**Test.** `TestCountersThatAreNewInEachTurnMatchTheirRecord` in internal/reader/inspect has ten forms of such a loop. It was written after the fix, and so was not seen to fail.

**Cost.** In a plain build such a counter is `optimised away`.
