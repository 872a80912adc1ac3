# A coding agent was given its user's own stop

- **Found by** a model tester of the clients.
- **How it showed.** `wait_for_hit` said "Read this stop" at an editor's breakpoint, and the agent's `continue` ended that stop.
- **Cause.** The agent took every stop of its user for its own.
- **Fix.** It is shown only a stop at a breakpoint that it set, or one that its step brought about.
- **Cost.** None.
- **Test.** `TestACodingAgentLeavesItsUsersOwnStopAlone`.
