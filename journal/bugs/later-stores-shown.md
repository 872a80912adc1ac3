# A trap came after the stores of the lines below it

Found by a model tester in Prometheus, as the mirror of [earlier-stores-missing](earlier-stores-missing.md), and then by a test.

**How it showed.** At `x := a ^ 9`, followed by `s.count = 15` and `s.marks[i] = x`, `s.count` was already 15. A condition on it gave false hits.

**Cause.** The optimiser puts a calculation off until its result is used. lull looked for a later line's store only back to the last branch, and a bounds check,
a division or a type assertion is a branch. It did not look at all if the calculation was inside an inlined call.

**Fix.** A calculation is no place for a trap if any way to it, within one turn of a loop, passes a store of a later statement. That is asked at each level of inlining. The breakpoint moves, or is refused.

**Wrong guess.** Variables in the frame seemed open to the same mistake, but no program that was tried showed it, so that code is unchanged.

**Test.** `TestSunkLinesMatchTheirRecord` in internal/reader/inspect had wrong values in four functions before.

**Cost.** In three standard packages no more lines were refused, and one more function of 106.
