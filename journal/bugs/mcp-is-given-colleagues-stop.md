# A coding agent was told to read a colleague's stop

- **Found by** a model tester of the clients.
- **Showed:** Its own was queued behind that. With an administrator's ticket, its `continue` ended the colleague's hold.
- **Cause:** Nothing checked whose stop it was.
- **Fix:** The agent is told that its stop waits, and `wait_for_hit` waits for its turn. `step` and `continue` act only on a stop that it was shown.
- **Cost:** None.
- **Test:** `TestACodingAgentLeavesOtherStopsAlone`.
