# Lost disks in a flood left runs with too few or too many passes

Found by a model tester of hits under faults.

- **How it showed.** An agent's disk was replaced four times during 40,000 passes. One breakpoint had 29,024 hits and 9,588 lost. Another had all 40,000 hits, and 6,541 lost.
- **Cause.** A waiting pass left its ring up to 0.1 s before the sums were saved, and a hit just after. An old disk's total began again from a lower number, which hid the next loss. Each breakpoint was charged with what all had lost. And the coordinator lists a counted pass before its host stops waiting for it.
- **Fix.** One write records the passes that leave a ring, with their places, before they leave. An old disk counts on from the last total. A run is exact where the sums prove it, and otherwise says "at most".
- **Cost.** One more write to the run folder for each batch of waiting passes that leaves a ring, or is then offered. More runs say "at most". An exact number would need the id of every pass outside the disk.
- **Test.** `TestAPassIsInTheSumsBeforeItLeavesItsRing`, `TestASecondLostDiskIsNoticed`, `TestThePassesThatAnOldDiskHasAreNotLost`, `TestPassesThatWereOfferedMayNotBeLost`, `TestFloodsCountsAndConditionsAreAccountedFor`.
