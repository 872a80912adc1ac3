# `until` passed a worker that had done a job with no context

Found by a model tester of the stop protocol.

- **How it showed.** A pool ran housekeeping jobs between those of requests. `until` to a line of the worker never stopped, and said that the request had ended first.
- **Cause.** To save round trips, a goroutine that came by once with no request was added to the trap's condition as one to leave out. What it did at one pass says nothing of its next job.
- **Fix.** No goroutine is left out for what it did before. The process lets pass only those that run another request's handler, and a reader looks at the contexts of all others.
- **Test.** `TestUntilLooksAtEachJobOfAWorker/shared` in e2e/stepping.
- **Cost.** While `until` waits, each pass of its line by a goroutine that runs no handler goes to a reader, with the clock held. A busy line of that kind slows the step, and the fleet with it. With one goroutine looping through the line without rest, a step over a sleep of 50 ms took 1.5 s, in one run on a crowded machine. [until-starved-by-workers](until-starved-by-workers.md) took most of that cost back.
