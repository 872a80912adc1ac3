# Passes were listed, and also counted as lost with their disk

Found by `TestEachPassIsAccountedFor`, once in a whole run of the tests. With twelve copies on eight cores, its seed 1 failed 8 of 249 runs, and 5 of 141 at 5a0fa597.

**Cause.** The run folder has how many passes wait on the disk, and how many of those are in their rings too. A write changed the first number, and its callbacks then the second.
If the delayed save fell between those, and the agent was killed and lost its disk within 100 ms, that write's passes were counted as lost. A sleep of 15 ms between the two gave the same failure at once.

**Fix.** The delayed save waits while a write's passes are noted in both.

**The reader's queue** noted its two numbers in the other order, so the same moment there made a loss too small by one write. Its count of passes in rings now changes in one step with its backlog.

**Test.** `TestAWaitingPassIsNotNotedAsOnTheDiskAlone` in internal/agent/outbox, and `TestAPassThatJoinsTheReadersQueueHidesNoLoss` in internal/agent.
