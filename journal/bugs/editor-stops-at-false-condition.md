# An editor was shown queued stops that its new condition ruled out

- **Found by** a model tester of the clients.
- **Showed:** Three goroutines hit together. At the first stop the breakpoint got a condition, and the other two stopped though it was false.
- **Cause:** [The fix for Delve's client](dlv-stop-ignores-its-condition.md) was not in the adapter.
- **Fix:** The adapter notes the stops that are listed before the change. It judges each again when its turn comes, and ends and names one whose condition is false.
- **Cost:** One more call for each change of a condition, and a reading for each such stop.
- **Later:** The prompt still showed such stops, and so did an editor for one that came during the change. [The coordinator now tests them again](../fleet-keeps-counts.md) for every front end, and the adapter's code for that is gone.
- **Test:** `TestAnEditorsNewConditionHoldsForQueuedStops`, and `TestAnEditorsNewConditionKeepsAQueuedStopThatMeetsIt` for the other verdict.
- **Later tests:** `TestTheCommandLinesNewConditionHoldsForQueuedStops`, `TestALateStopOfAnOldConditionIsUnwanted`.
