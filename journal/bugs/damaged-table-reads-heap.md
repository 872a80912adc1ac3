# Opening a damaged database read unrelated memory

Found by the race detector, once in about 20 runs of `TestDamageIsHarmlessOrFoundAtOpen`: a key that bbolt compared lay inside another object on the heap.

**Cause.** A small table is stored inside the list of tables. bbolt copies it to the heap if it is not aligned, and trusts its offsets. `Open` read the format's table that way before any page had been checked.
Of about 100,000 damaged files, 30 had a small table that overran its bounds. The race detector objects only if another goroutine has written what lies there.

**Fix.** `Open` first checks the list of tables, and the bounds of each small table, with the code of the scrub.

**Test.** `TestAnEntryThatOverrunsASmallTableIsFoundAtOpen` in `internal/base/store`. The race report itself could not be repeated, before the fix or after.

**Cost.** The list of tables is read once more. **Left.** Damage that comes while the file is open can still be read that way.
