# A field of a struct literal read 0 on the line that changes it

Found by a model tester of public bug reports.

**How it showed.** After `p := Parcel{Grams: 250, ...}` with a call in it, `p.Grams` was 0 at `p.Grams += 40`.

**Cause.** The compiler folded the two stores into one. lull asked only whether the literal's line had touched the slot at all.

**Fix.** `lull build` follows the declaration with a barrier, so the store stays. Other code refuses a slot that lies between two stores with no call between.
Most of this came with [the kept variables](../kept-variables.md) and [the exact places](../exact-places.md).

**Test.** `TestHoistedLinesMatchTheirRecord` and `TestGeneratedLayoutsMatchTheirRecord` in internal/reader/inspect. They were written after the fix, and so were not seen to fail.

**Cost.** Not measured apart.
