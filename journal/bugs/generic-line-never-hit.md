# A breakpoint on an inlined generic function's first line was never hit

Found by a model tester of values and stacks.

**How it showed.** With the function also bound as `g := F[float64]`, a breakpoint on its `func` line was armed, and had no hits.

**Cause.** The only code on that line was the compiler's wrapper for the instance, which nothing called.

**Fix.** A wrapper is no place for a trap, so the breakpoint moves to the first statement and says so. It came with [the exact places](../exact-places.md).

**Test.** `TestFoldedCallsMatchTheirRecord` in internal/reader/inspect has the shape. It was written after this fix.

**Cost.** None.
