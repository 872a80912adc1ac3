# `--mine` is silent in a worker that its request did not start

Known from the manual.

**How it showed.** A pool's worker ran the line with the owner's context. The pass was neither a hit nor counted.

**Cause.** The process sorted passes by the request that a goroutine came from, and let the others go.

**Fix.** A plan says where the line's innermost `context.Context` variable is. In a goroutine that runs no handler, the stub follows that to its request. If the tag is the owner's,
the pass is copied and a reader judges it, like any that has no proof yet. Other people's passes stay in the process.

**Cost.** Each pass of a worker walks the context's parents, for each `--mine` breakpoint on the line: 1.6 µs in place of 1.1 with one, and 3 in place of 1.8 with ten. Plans have one more optional field. With an older agent, reader or plan, workers are missed as before.

**Tried.** Searching the worker's whole stack for such a context, which needs no variable. It listed the pass, but everyone else's passes took 20 to 40 µs in place of 1, and 330 to 640 µs with ten such breakpoints, on crowded cores.
A stack also keeps the contexts of finished jobs, so only requests that were still being served could count, and a job that outlived its handler was still missed.

**The rest.** That left a silent miss if the line's function had no such variable, if the context had over 256 parents or an unusual one, and with `--trace`.

- `--trace` now follows the context as `--mine` does.
- In a goroutine that runs no handler, a pass that meets the condition and leads to no request is counted: "N passes had no known owner". It needs no search of the stack. The count includes other people's
  goroutines that have no context on that line, since nothing tells them from a worker that one request started and that runs another's job.
- The stub follows more parents than a copy does. It marks a pass that it let by for its context, and if the copy then shows no such request, the pass is [undecided](../undecided.md), not dropped.

Such goroutines now run the condition too, where before they left at the test of the tag.

**Tests.** `TestMineFiresInAPoolsWorker`, `TestMineStopsInAPoolsWorker`, `TestTraceFiresInAPoolsWorker`, `TestMineListsOrTellsOfAWorkersPassWhoseContextIsInAField` and `TestMineListsOrTellsOfAWorkersPassWithADeepContext` in e2e/finding.
