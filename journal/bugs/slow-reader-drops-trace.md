# A stop had no trace id if its reader was slow

Found by `TestBuilds`, once beside other builds, and by `TestWorkIsGivenOnlyToItsOwnRequest` on starved cores.

**Cause.** Where only a context proves a trace id, the agent asks a reader. It waited 500 ms, and took no answer for "none".
Those two runs logged no reason. On one crowded core the slowest of 179 answers took 452 ms, and a reader that is stopped for a second shows the same failure each time.

**Fix.** A stop waits 5 s, as for a condition, and a step's end 1.5 s. After that the hit's note says that the id is unknown. No test shows that note.

**Cost.** With a stalled reader such a stop is shown that much later. The fleet is paused meanwhile.

**Left.** A snapshot with no pause still waits 500 ms, and then lacks the id with no note.

**Test.** `TestAStopHasItsTraceThoughItsReaderIsSlow` in e2e/shapes.
