# Breakpoints whose ids differed by a multiple of 128 shared a count of skipped hits

Found by reading the code. Two such breakpoints overflowed one process's ring, and all the skipped hits were counted for one of them.

**Cause.** The ring has 128 counts, and the stub picked one by the id's low bits.

**First fix.** The stub searched from there for the breakpoint's own count or a free one. Counts were never freed, so past 128 breakpoints they were shared again.

**Fix.** Each breakpoint gets a count of its own in the process's file when it is first armed, and its triggers point to it. The table and the search are gone. Freeing counts in the table was weighed: it keeps a limit, and races with a thread that is about to add.

**Cost.** 32 bytes of the file for each breakpoint that a process has ever had. Steps share one count.

**Tests.** `TestEachBreakpointHasItsOwnCountOfLostHits` and `TestLostHitsAreCountedApartForHundredsOfBreakpoints` in internal/inject/trap.
