# A member that a restart loop started on a cut-off host served unarmed

Found by a model tester of the fixes for hosts. It came with the fix of [command-waits-for-coordinator](command-waits-for-coordinator.md). A peer had the breakpoint, but took 150 ms to answer. The first hit was lost, and nothing said so.

**Cause.** The start's wait had a short limit, after which silence was taken to mean that there was no newer breakpoint. Besides, the peers were asked only after a second of waiting for a session that looked alive.

**Fix.** When the coordinator has not answered in 20 ms, the host asks its peers too, whatever the session looks like. The start goes on at the coordinator's answer or at the end of the poll.
The question is marked as hurried, so that a peer gives its own copy after 20 ms, and does not wait a second for a coordinator that has stalled.

**Tests.** `TestSupervisedStartJustAfterACutWaitsForItsPeer` in `e2e/sharing`, and `TestCommandsWaitOnlyOnceForASilentPeer`.

**Cost.** While the coordinator is stalled or away, a Go command waits for a poll. If no peer hears the coordinator and one is silent, that takes 2 s, which the parent sees: with no coordinator the clock cannot be held.
Later commands ask that peer without waiting for it, [until it answers](cut-host-stalls-command.md).
