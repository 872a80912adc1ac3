# Hits of an old breakpoint were dropped once it was cleared

Found by a model tester of bad input and guards.

- **How it showed.** 30,000 hits waited in a ring while the agent was down and their breakpoint was cleared. Few or none were listed.
- **Cause.** The agent forgot a cleared breakpoint by the age of its id, and dropped the hits of an unknown one.
- **Fix.** A breakpoint is remembered, on the disk too, until it is disarmed, the rings have been read since, nothing of it waits, and 500 others have been cleared. A later pass, as from a forked child, is listed in a run.
- **Cost.** A new table in `agent.db`.
- **Test.** `TestAClearedBreakpointIsRememberedUntilItsPassesAreSettled`.
