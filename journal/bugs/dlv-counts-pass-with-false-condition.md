# Delve's hit count included a pass that its condition had ruled out

- **Found by** a model tester of the clients.
- **Showed:** A request passed between `break` and `cond`, and was not shown. `== 2` then stopped at the first pass that met the condition.
- **Cause:** A new hit count goes on from the fleet's count, which had that pass.
- **Fix:** `lull dlv` takes off the stops that it has ended for a false condition, and does not count such a snapshot.
- **Cost:** One more reading, if a condition changes after a snapshot that has not been shown.
- **Later:** Such a pass still counted if its stop was ruled out in the same call. [The fleet now keeps the count](../fleet-keeps-counts.md), and takes off every unshown hit that fails a new condition. A pass that had missed the hit count has no record to test. It stays counted, as Delve counts the passes from before a condition.
- **Test:** `TestDelvesCountLeavesOutAPassThatItsConditionRuledOut`.
- **Later tests:** `TestDelvesCountLeavesOutAPassThatOneChangeRulesOut`, `TestUnshownHitsAreTestedAgainstTheirBreakpointAsItIsNow`.
