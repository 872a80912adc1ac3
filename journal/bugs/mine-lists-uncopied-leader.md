# `--mine` lists a pass in which the owner's handler did a stranger's job, if it has no copy

Open.

Found while fixing [mine-lists-others](mine-lists-others.md). With the agent away, the owner's requests did 40 jobs of others, as a group commit's leader does. About 24, which had no copy, were listed as hers.

**Cause.** The process knows only which request's handler a goroutine runs. Only a copy shows that it works with another's context.

**Why it stays.** No fix has been tried. To drop all such passes would lose the owner's own floods.

**Test.** `TestMineListsNoUncopiedPassOfALeaderForAStranger` in e2e/finding, as an expected failure.
