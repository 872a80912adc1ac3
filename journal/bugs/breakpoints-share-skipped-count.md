# Breakpoints whose ids differ by a multiple of 128 share a count of skipped hits

Open.

Found by reading the code. Two such breakpoints overflowed one process's ring, and all the skipped hits were counted for one of them.

**Cause.** The ring has 128 counts, and the stub picks one by the id's low bits.

**Why it stays.** No fix has been tried. The stub would have to search for a free count.

**Test.** `TestEachBreakpointHasItsOwnCountOfLostHits` in internal/inject/trap, as an expected failure.
