# A line was hit before the line above it

Found by a model tester of values and stacks.

**How it showed.** After an inlined call, `total := cents + 2` was hit first, and showed the old `cents`.

**Cause.** The sum was folded into the call's own and moved ahead of it, and kept its line.

**Fix.** A line that only calculates has no place if its code runs straight into an earlier statement's call or store.
Most of this came with [the kept variables](../kept-variables.md) and [the exact places](../exact-places.md).

**Test.** `TestHoistedLinesMatchTheirRecord` and `TestGeneratedLayoutsMatchTheirRecord` in internal/reader/inspect. They were written after the fix, and so were not seen to fail.

**Cost.** Not measured apart.
