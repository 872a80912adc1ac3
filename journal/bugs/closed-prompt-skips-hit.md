# A prompt that exited at its stop took its user's other queued hits with it

Found by a model tester of the clients. A hit of a standing `lull break` waited behind a prompt's hit. The prompt exited, and the fleet resumed without showing it.

Ending a hold dequeued by user, although the eviction had already dequeued by session. Now only the latter happens.
A hold that runs out at a hit had the same fault, and now skips only the hits of the breakpoint that is cleared.

A pause by hand that runs out still skips its user's queued hits, which stay in `lull hits`. Showing them was tried. An absent user then holds the fleet for a
second term, and `TestRandomTranscriptsKeepThePromises` refused that.

`internal/coordinator/floor/testdata/clients.txt` and `TestAHoldThatRunsOutSkipsOnlyItsOwnBreakpointsHits` show it.

Cost: an absent user with hits of two breakpoints in one pause holds the fleet once for each.
