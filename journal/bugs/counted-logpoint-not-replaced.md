# No pass replaces a counted logpoint's hit that is lost while it waits for a reader

Fixed by [counts-in-the-log](../counts-in-the-log.md). A pass takes the number of a hit only in the write that stores it, so a lost pass uses up nothing, and nothing needs replacing.

**Tests.** TestAPassThatGoesWithItsAgentsDiskUsesUpNoHit in e2e/sharing, and TestLostPassesUseUpNoHit in hitcount.

The rest of this file describes the design before that.

Found by a model tester of hit counts.

**How it shows.** A logpoint has `--times 200`. Ten passes are numbered from their host's share while the coordinator is down, and the agent then returns with an empty disk.
The breakpoint ends with 190 hits and 10 skipped, and stays listed until it expires. A capture has 200.

**Cause.** Only hits that reach the log are noted for replacement, by `NoteStored`. A pass that waits in agent/unread has used its number, but is noted only as a backlog.
