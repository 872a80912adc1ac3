# A logpoint that was edited between steps lost its next message

- **Found by** a model tester of the clients.
- **Showed:** The editor's console had turns 1, 3 and 4 of a loop, after an edit at turn 1. `lull dlv` lost a pass of an amended tracepoint likewise.
- **Cause:** The fix of [editor-logs-pass-twice](editor-logs-pass-twice.md) took two hits of one goroutine at one time for one pass. The clock stands still through the steps of a pause.
- **Fix:** The session notes the fleet's stop before it sets a logpoint, and after it clears one. If the fleet stood at one stop throughout, no pass can have hit both versions, so no hit is dropped.
- **Cost:** One more call to set or clear a logpoint. An edit that overlaps a step is still judged by the times alone.
- **Test:** `TestALogpointThatIsEditedBetweenStepsShowsEachPass`.
