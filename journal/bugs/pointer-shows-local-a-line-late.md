# A pointer to a local showed its value of a line earlier

Fixed for arithmetic.

Found by the generated program of seed 9448686287, in the default build. After an inlined `v34.Add(v35)`, `v39.Count` lacked the addition, where `v39` is `&v34`.

**Cause.** The next line's arithmetic, and so its breakpoint, came before the addition to the slot. A breakpoint is moved past an earlier line's calls and its stores outside the frame.
A late store to a slot is made up for only when the variable is read by its own name.

**Fix.** A breakpoint is also moved past an earlier line's arithmetic on a slot, which cannot be a spill.

**What is left.** A plain copy to the slot can be late in the same way, and the value is then [marked](pointer-shows-old-value-unmarked.md). Moving past every such copy would move breakpoints past spills too, and was not tried.

**Test.** `TestALocalBehindAPointerMatchesItsRecord`.
