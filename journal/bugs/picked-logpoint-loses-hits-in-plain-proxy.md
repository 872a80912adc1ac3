# A picked logpoint left a tenth of a burst undecided

- **Found by** a model tester of the connectors.
- **How it showed.** Of 2,000 picked requests through a stock reverse proxy, about 220 were undecided.
- **Cause.** The trap searches every word of a handler's stack for another request's context, and found those that earlier goroutines had left there.
- **Fix.** New stacks are cleared while a breakpoint is for only some requests, and the unused part of a stack as a followed request begins. The second alone still left 116. The search also notices a circle of stale words, which would spend its steps.
- **A wrong try.** Ending the search at a fixed depth made a stranger's pass with 300 contexts a hit of `--mine`. `TestMineListsNoUncopiedPassForAStrangerWithADeepContext` showed that.
- **Cost.** Each new goroutine clears its stack, of a few KiB, while such a breakpoint is set.
- **Test.** `checkClearedStack` and `checkPicksUnderLoad` in e2e/links, and `TestAWalkUpContextsEndsInACircleToo` in internal/inject/trap.
