# `until` said that the request had ended, when another request's handler had done its job

A [stated limit](../../docs/limits.md). The step says what happened.

Found while fixing [until-misses-worker](until-misses-worker.md). A group commit's leader ran the line with the stopped request's context. `until` said that the request had ended before it.

**Cause.** The step fails once no goroutine is known to work for its request. That does not prove that the line was never reached: a leader, or a goroutine with no context, may have run it.

**Fix.** The step says that it lost its request, names both explanations, and points to a breakpoint. It still does not stop in a leader.

**Tried and undone.** Stopping in a leader that has the request's context made `until` stop in others' work too, since a leader has the contexts of its whole batch.

A second try believed only a context in the frame of the line itself, and sent every handler's pass to a reader. `until` then stopped in the leader, at the right job.
But it also stopped in a handler that did its own work with the stopped request's context, as one does through a client that has kept it: `leaf(other.ctx, ownName)`, in place of `leaf(job.ctx, job.name)`.
The two differ only in what the program means by its other arguments, so no rule on contexts can tell them apart. A stop in another's work is worse than a step that says it lost its request.

**Proof.** lull knows a goroutine's request by its handler and by the contexts that it has. Take two programs in which request B's handler calls `leaf(ctx, name)` with request A's context. In one, `name` is A's job. In the other it is B's own work,
and the context came from a client that had kept it. The goroutines, frames and contexts are the same in both, and so may the bytes of `name` be. So any rule gives both the same verdict: it stops in another's work in one, or misses in the other.
Only the program could tell them apart. lull takes the miss, and says that it does not know.

**Cost.** A script that looks for "the request ended before" must look for "it lost its request".

**Test.** `TestUntilSaysThatItLostItsRequestToALeader` in e2e/finding.
