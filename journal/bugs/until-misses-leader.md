# `until` said that the request had ended, when another request's handler had done its job

Open, though the step now says what happened.

Found while fixing [until-misses-worker](until-misses-worker.md). A group commit's leader ran the line with the stopped request's context. `until` said that the request had ended before it.

**Cause.** The step fails once no goroutine is known to work for its request. That does not prove that the line was never reached: a leader, or a goroutine with no context, may have run it.

**Fix.** The step says that it lost its request, names both explanations, and points to a breakpoint. It still does not stop in a leader.

**Tried and undone.** Stopping in a leader that has the request's context made `until` stop in others' work too, since a leader has the contexts of its whole batch.

A second try believed only a context in the frame of the line itself, and sent every handler's pass to a reader. `until` then stopped in the leader, at the right job.
But it also stopped in a handler that did its own work with the stopped request's context, as one does through a client that has kept it: `leaf(other.ctx, ownName)`, in place of `leaf(job.ctx, job.name)`.
The two differ only in what the program means by its other arguments, so no rule on contexts can tell them apart. A stop in another's work is worse than a step that says it lost its request.

**Cost.** A script that looks for "the request ended before" must look for "it lost its request".

**Test.** `TestUntilSaysThatItLostItsRequestToALeader` in e2e/finding.

`TestUntilStopsInALeader` is an expected failure.
