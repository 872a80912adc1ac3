# Delve's client got a request's trace after its stop

- **Found by** a model tester of the clients.
- **Showed:** The trace of one request was printed above the stop of the next.
- **Cause:** A stop was shown before the hits that waited, and a trace is listed only once a reader has filled it in.
- **Fix:** With a tracepoint set, a stop waits until no trace has come for 300 ms. A trace that a reader takes longer over still follows its stop, since nothing says that one is on its way. Hits of a cleared tracepoint go to standard error.
- **Cost:** Such a stop is shown 300 ms later.
- **Test:** `TestDelvesClientGetsATraceBeforeTheStopThatFollowsIt`.
