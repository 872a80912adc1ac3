# An editor's breakpoint that had failed stayed armed

- **Found by** a model tester of the clients.
- **Showed:** The leader was killed before its reply. The editor could not remove the breakpoint, which later stopped the fleet.
- **Cause:** The adapter took any error to mean that nothing was set.
- **Fix:** After such a call, the session clears each of its breakpoints at that place that was never confirmed. The prompt, `lull dlv` and `lull mcp` share that.
- **Cost:** None.
- **Test:** `TestABreakpointWhoseReplyWasLostIsCleared`, `TestABreakpointThatACodingAgentCancelledIsCleared`.
