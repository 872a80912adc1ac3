# `--mine` listed few of the owner's passes if their context was deep

Found by a model tester. With 30 values in the handler's context, 105 of 500 tagged requests were listed, and 1 with the agent away.

**Cause.** The search that [mine-lists-uncopied-leader](mine-lists-uncopied-leader.md) added was unrolled for 24 parents. It took a deeper context for a stranger's, so only passes with a copy were listed.

**Fix.** `cond.Follow` is a loop. It is compiled to jumps that the stub already has, so running services need no restart.

**Cost.** A pass follows about 32,000 parents in all, less one for each word of its stack. Past that, or if something that looks like a context leads in a circle, it is in doubt as before, and has spent a condition's whole time.

**Tests.** `TestMineListsUncopiedPassesWithADeepContext` and `TestMineListsNoUncopiedPassForAStrangerWithADeepContext` in e2e/finding, with 300 parents, and `TestFollowEndsAtZeroOrInACircle`.
