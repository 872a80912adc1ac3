# A caller's variable showed what its slot held before it was first written

Found by a model tester of public bug reports.

**How it showed.** At a stop on the last line of a small helper that is inlined twice, the result of the first call read 0.

**Cause.** The helper's sum was worked out before the earlier call had stored its result, and the trap was on that sum. The slot was taken as filled.

**Fix.** A calculation that has been moved past another line's call or store is no place for a trap, so the breakpoint moves and says so. A slot now also needs a store to each field on every way there.
Most of this came with [the kept variables](../kept-variables.md) and [the exact places](../exact-places.md).

**Test.** `TestHoistedLinesMatchTheirRecord` and `TestGeneratedLayoutsMatchTheirRecord` in internal/reader/inspect. They were written after the fix, and so were not seen to fail.

**Cost.** Not measured apart.
