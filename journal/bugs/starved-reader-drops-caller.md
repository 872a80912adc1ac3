# A reader that had to wait for a core left a caller out of the stack

Found when `TestAPauseOutlivesItsReaders` failed once on crowded cores.

**How it showed.** `stack --locals --all` took 13 s, and had a `not-read` gap in place of its caller.

**Cause.** A reading may take 5 s, which was real time. A reader is niced, so on crowded cores a small reading took that long, and was told to "ask for a smaller part".
The failure itself was not logged, and four runs beside twelve busy loops did not repeat it. But on idle cores that command takes 370 ms, and the caller's
reading looks at its clock after 140 ms, which in 13 s is the 5 s.

**Fix.** The 5 s are of the reader's CPU time. A reading that waits, for a core or for its host, has 40 s.

**Test.** `TestAReadingThatOnlyWaitsGetsLonger` and `TestAReadingThatWorksForTooLongEnds` in internal/reader/memory.

**Cost.** A read that is too large for a far host fails after 40 s, not 5.

**Left.** The CPU time is the whole reader's, so its other readings count too.
