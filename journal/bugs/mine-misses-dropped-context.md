# `--mine` and `--trace` missed a goroutine that dropped its context, in silence

Found by a model tester who read the manual's limits.

**Cause.** Only a context or a handler proves whose work a goroutine does. A pass with neither was dropped like another user's, though it had not been judged.

**Fix.** A pass that meets its condition, in a goroutine of the owner's request with no proof either way, is counted on the breakpoint with that reason.
`lull breakpoints`, the prompt and editors show it. It is no hit, since a worker that one request started may be doing any job. The same goes for a handler that has another request's context.

**Cost.** None: a reader already looked at these passes.

**What is left.** [mine-misses-pool-worker](mine-misses-pool-worker.md).

**Test.** `TestMineTellsOfAPassThatDroppedItsContext` in e2e/finding.
