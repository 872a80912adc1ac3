# `--mine` and `--trace` miss a goroutine that dropped its context, in silence

Open.

Found by a model tester who read the manual's limits.

**Cause.** Only a context or a handler proves whose work a goroutine does. A pass with neither is dropped like another user's, since a worker that one
request started may be doing any job.

**Not tried yet.** Firing there would list strangers' requests. Counting the passes of goroutines that the owner's request started, and saying so on
the breakpoint, would end the silence.

**Test.** `TestMineTellsOfAPassThatDroppedItsContext` in e2e/finding, as an expected failure.
