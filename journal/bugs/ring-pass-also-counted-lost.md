# Passes were listed, and also counted as lost with their disk

Found by `TestEachPassIsAccountedFor`, once in a whole run of the tests. With twelve copies on eight cores, its seed 1 failed 8 of 249 runs, and 5 of 141 at 5a0fa597.

**Cause.** The run folder has how many passes wait on the disk, and how many of those are in their rings too. A write changed the first number, and its callbacks then the second.
If the delayed save fell between those, and the agent was killed and lost its disk within 100 ms, that write's passes were counted as lost. A sleep of 15 ms between the two gave the same failure at once.

**Fix.** The delayed save waits while a write's passes are noted in both.

**Left.** The reader's queue notes its two numbers in the other order. By reading, the same moment there could make a loss too small by one write, if more passes wait than their ring holds.

**Test.** `TestAWaitingPassIsNotNotedAsOnTheDiskAlone` in internal/agent/outbox.
