# A step out of a library's callback waited for main

Found by a model tester of real work on Thanos and rqlite.

**How it showed.** `stepout` of a method that a library's long-lived goroutine calls let the fleet run for 5.5 s, and failed with "goroutine 1 was still waiting".

**Cause.** With no frame of the program's own left, the step went on in the goroutine's starter if that waited on a channel, as main does for a signal. It took the goroutine to be about to end.

**Fix.** If a caller's code can come round to the same call again, and the goroutine serves no request, nobody counts as waiting. The step ends in the library, and says so.
A request's goroutines are as before, since a router's loop over its middleware does end with the request.

**Test.** `TestStepsInGoroutinesThatLoopForGood` in e2e/stepping.

**Cost.** A step out of a job that a library's pool runs, for no request, ends in the pool and not in whoever waits for the job.
