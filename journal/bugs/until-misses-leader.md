# `until` passes a line where another request's handler does this one's job

Open.

Found while fixing [until-misses-worker](until-misses-worker.md). A group commit's leader ran the line with the stopped request's context. `until` said that the request had ended before it, and that only proven work is followed.

**Cause.** The process lets pass every goroutine that runs another request's handler, with no look at its contexts.

**Why it stays.** No fix has been tried. A look at each would hold the clock for every other request that passes the line.

**Test.** `TestUntilStopsWhereALeaderDoesTheJob` in e2e/finding, as an expected failure.
