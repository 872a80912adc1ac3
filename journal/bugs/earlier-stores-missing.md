# A trap came before the stores of the lines above it

Found by a model tester of real work on Thanos and rqlite.

**How it showed.** A condition on a field that the line before had assigned never held, when the line itself cleared a large field.

**Cause.** The line's mark was on an address that the compiler works out early, ahead of the earlier lines' stores.

**Fix.** A trap moves on to the line's own first call, store or branch, if another line's lies between.
Most of this came with [the kept variables](../kept-variables.md) and [the exact places](../exact-places.md).

**Test.** `TestHoistedLinesMatchTheirRecord` and `TestGeneratedLayoutsMatchTheirRecord` in internal/reader/inspect. They were written after the fix, and so were not seen to fail.

**Cost.** Not measured apart.
