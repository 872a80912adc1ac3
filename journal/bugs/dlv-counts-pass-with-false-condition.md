# Delve's hit count included a pass that its condition had ruled out

- **Found by** a model tester of the clients.
- **Showed:** A request passed between `break` and `cond`, and was not shown. `== 2` then stopped at the first pass that met the condition.
- **Cause:** A new hit count goes on from the fleet's count, which had that pass.
- **Fix:** `lull dlv` takes off the stops that it has ended for a false condition, and does not count such a snapshot.
- **Cost:** One more reading, if a condition changes after a snapshot that has not been shown.
- **Left:** Such a pass still counts if the hit count is set before the condition, or for a stop in the same call. Delve too counts the passes from before a condition.
- **Test:** `TestDelvesCountLeavesOutAPassThatItsConditionRuledOut`.
