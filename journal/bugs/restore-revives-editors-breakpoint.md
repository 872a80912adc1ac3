# A restore brought back a stop that an editor had removed

- **Found by** a model tester of the clients.
- **How it showed.** An editor removed a stop after a backup, and stayed attached through a restore. Every request then stopped the fleet, and the editor could not remove the stop.
- **Cause.** A backup has sessions' breakpoints, and a client forgot one as soon as it was cleared.
- **Fix.** A session remembers which breakpoints it has cleared. When a coordinator answers again, it clears any of its own that are back. The prompt, `lull dlv` and `lull mcp` do so too.
- **Cost.** One more call after an outage. A request can still hit the breakpoint before the client has reconnected.
- **Test.** `TestABreakpointThatARestoreBringsBackIsClearedAgain`.
