# A total that a loop adds to was optimised away inside the loop

Found by a model tester of the clients.

**How it showed.** In a function that takes a context, `total` had no value on the lines after `total += cost`, and a condition on it was refused.

**Cause.** For the barrier that keeps it, the compiler leaves an unused `LEAQ` of its slot at the loop's end, with the declaration's line. lull took that for an earlier line that had yet to change it through the address.

**Fix.** An address counts only if the code reads the register, or an earlier line's call may take it.

**Test.** `TestTotalsOfLoopsMatchTheirRecord` in internal/reader/inspect. It refused 11 of 42 variables before, and 1 now.

**Cost.** None.
