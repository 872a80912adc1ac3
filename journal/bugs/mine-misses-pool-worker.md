# `--mine` is silent in a worker that its request did not start

Open. Known from the manual.

**How it shows.** A pool's worker runs the line with the owner's context. The pass is neither a hit nor counted.

**Cause.** The process sorts passes by the request that a goroutine came from, and lets the others go. Only a reader can find a context in a worker's frames.

**Why it stays.** Every pass of every worker would go to a reader, whoever's work it is, and `--mine` is meant for a fleet that others are using. That has not been built.

**Test.** `TestMineListsOrTellsOfAPassInAPoolsWorker` in e2e/finding, as an expected failure.
