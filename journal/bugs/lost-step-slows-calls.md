# A step's mark outlived its agent, and slowed every later call

Found by a model tester who killed an agent during a `step`.

**How it showed.** The stepped goroutine made a fifth of its calls from then on, with no breakpoint or step in sight.

**Cause.** The mark is a word in the service. The next agent cleared the old one's traps, but not that word, so each call stopped in its callee and
asked the coordinator.

**Fix.** An agent clears the mark of each process that it takes over.

**Test.** `TestTheNextAgentTakesBackAStepsMark` in e2e/holds.

**Cost.** None.
