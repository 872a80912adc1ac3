# `--mine` is silent in a worker that its request did not start

Open, for what is under "What is left". Known from the manual.

**How it showed.** A pool's worker ran the line with the owner's context. The pass was neither a hit nor counted.

**Cause.** The process sorted passes by the request that a goroutine came from, and let the others go.

**Fix.** A plan says where the line's innermost `context.Context` variable is. In a goroutine that runs no handler, the stub follows that to its request. If the tag is the owner's,
the pass is copied and a reader judges it, like any that has no proof yet. Other people's passes stay in the process.

**Cost.** Each pass of a worker walks the context's parents, for each `--mine` breakpoint on the line: 1.6 µs in place of 1.1 with one, and 3 in place of 1.8 with ten. Plans have one more optional field. With an older agent, reader or plan, workers are missed as before.

**Tried.** Searching the worker's whole stack for such a context, which needs no variable. It listed the pass, but everyone else's passes took 20 to 40 µs in place of 1, and 330 to 640 µs with ten such breakpoints, on crowded cores.
A stack also keeps the contexts of finished jobs, so only requests that were still being served could count, and a job that outlived its handler was still missed.

**What is left.** A worker's pass is still missed in silence if the line's function has no such variable, as when the context is a field of the job, or if the context has over 256 parents or one that does not begin with its own.
So it is with `--trace`, past a line's first 16 copies, and with a condition that leaves the stub no room.

**Test.** `TestMineFiresInAPoolsWorker` and `TestMineStopsInAPoolsWorker` in e2e/finding. `TestMineListsOrTellsOfAWorkersPassWhoseContextIsInAField` and `TestMineListsOrTellsOfAWorkersPassWithADeepContext` are expected failures.
