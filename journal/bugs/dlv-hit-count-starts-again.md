# A hit count from Delve's client began at zero again

- **Found by** a model tester of the clients.
- **Showed:** `== 4` after two stops stopped at the sixth pass.
- **Cause:** A new hit count sets a new breakpoint in the fleet.
- **Fix:** `lull dlv` counts the earlier passes, and gives the new breakpoint what is left of the test. Passes while the fleet has no such breakpoint, as between a snapshot and the next `continue`, are not counted.
- **Cost:** Changing a breakpoint that has a hit count waits 1.5 s for the hosts' counts.
- **Test:** `TestDelvesHitCountsGoByAllOfABreakpointsPasses`, `TestTheRestOfATestMeetsTheSamePasses`.
- **Later:** [Breakpoints now change in place](../fleet-keeps-counts.md). The sums of `lull dlv` are gone, and so is the test of their arithmetic.
