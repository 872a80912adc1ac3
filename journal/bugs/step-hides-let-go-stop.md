# A stop that a colleague's step took in was never told to its owner

Found by a model tester of the clients.

**How it showed.** A colleague's `next` ended on the line of a `--times 1` breakpoint. That was used up, and its owner's prompt never named the hit.

**Cause.** The prompt counted every stop that it printed as shown to its user, and a step on the same line stands for a hit.

**Fix.** Only a stop that the user holds counts, as in the editor's adapter.

**Test.** TestStopThatAColleaguesStepTakesInIsToldToItsOwner. The coordinator's disk is full until the step has been shown, so the hit cannot arrive first.

**Cost.** None.
