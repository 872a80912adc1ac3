# A breakpoint in an inlined call stopped at its caller's return

Found by a generated program from a new seed.

**How it showed.** At `if first {` in an inlined function, its caller's variable already had the call's result.

**Cause.** The test had become a conditional move on the caller's line. All that bore the inlined line was the caller's epilogue, which lull counted as the line's own work.

**Fix.** An epilogue is no work of an inlined call, so the line moves or is refused.

**Test.** TestRareShapesMatchTheirRecord, with seed 8116.

**Cost.** No more lines are refused in the three standard packages that the tests count.
