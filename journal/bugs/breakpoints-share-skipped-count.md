# Breakpoints whose ids differed by a multiple of 128 shared a count of skipped hits

Found by reading the code. Two such breakpoints overflowed one process's ring, and all the skipped hits were counted for one of them.

**Cause.** The ring has 128 counts, and the stub picked one by the id's low bits.

**Fix.** The stub searches from there for the breakpoint's own count or a free one, which it takes with one atomic write. The file's layout is as it was.

**Cost.** One more locked instruction for each count that a lost hit looks at. A running service keeps its old stub until it restarts.

**What is left.** Counts are never freed. Once 128 breakpoints, or conditions of one, have overflowed the same process, the next add to an earlier one's count.

**Test.** `TestEachBreakpointHasItsOwnCountOfLostHits` in internal/inject/trap.
