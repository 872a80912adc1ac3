# No pass replaces a counted logpoint's hit that is lost while it waits for a reader

Open. No fix has been built.

Found by a model tester of hit counts.

**How it shows.** A logpoint has `--times 200`. Ten passes are numbered from their host's share while the coordinator is down, and the agent then returns with an empty disk.
The breakpoint ends with 190 hits and 10 skipped, and stays listed until it expires. A capture has 200.

**Cause.** Only hits that reach the log are noted for replacement, by `NoteStored`. A pass that waits in agent/unread has used its number, but is noted only as a backlog.

**What to try.** Note a pass that is a hit when it enters that queue, and not again when it reaches the log. `catchUp` must then wait for the queue's passes of the present counter too, or it would replace hits that are still to come.

**Test.** `TestACountedLogpointsHitThatGoesWithItsAgentsDiskIsReplaced` in e2e/sharing is an expected failure.

**To avoid it.** Set the breakpoint again, or use `--capture`.
