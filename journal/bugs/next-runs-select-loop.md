# `next` ran every later turn of a worker's loop

Found by a model tester of the clients.

**How it showed.** In `for { select { case job := <-jobs: handle(job) } }`, after a step had come back from `handle`, `next` ran all the queued jobs and failed.

**Cause.** The call returns straight to the loop's top, where the frame is shown on the call's line. Measured from that address, nothing in the loop had come round, so each stop passed for more of the line that was being left.

**Fix.** A step that begins there takes its place in the order from the call.

**Test.** `TestStepsInGoroutinesThatLoopForGood` in e2e/stepping.

**Cost.** None.
