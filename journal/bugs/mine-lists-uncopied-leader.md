# `--mine` listed a pass in which the owner's handler did a stranger's job, if it had no copy

Found while fixing [mine-lists-others](mine-lists-others.md). With the agent away, the owner's requests did 40 jobs of others, as a group commit's leader does. About 24, which had no copy, were listed as hers.

**Cause.** The process knew only which request's handler a goroutine runs. Only a copy showed that it works with another's context.
The new test showed a second way: a copy that was read late found that the stranger's request had ended, and so saw no dispute.

**Fix.** The trap's condition now makes the copier's search itself. It looks through the argument registers and the stack for a context of another request that is still being served.
Only a handler with none is marked as proven. If one that is in doubt gets no copy, or a late one that shows no dispute, it is no hit, and `lull breakpoints` counts it with the reason.

**Not taken.** Dropping every uncopied pass is simpler, but loses the owner's floods and spoils their hit counts. A new operation of the stub would be smaller, but running services keep their stub.

**Cost.** The search runs at each of the owner's passes in a handler; its time was not measured. It takes some of a trap's room for conditions, and a condition that needs that room goes without it.
The process cannot tell a live word from one that an earlier goroutine left on the stack. So some of the owner's own uncopied passes are only counted.

**Tests.** `TestMineListsNoUncopiedPassOfALeaderForAStranger` and `TestMineListsUncopiedPassesWhileAStrangerIsServed` in e2e/finding.
