# On a cut-off host, a worker that a supervisor started ran unarmed

Found by a model tester of the fixes. It came with the fix of [command-waits-for-coordinator](command-waits-for-coordinator.md). With peers 10 to 20 ms away, a worker missed a breakpoint that they had.

A program that a member runs waited only 20 ms for newer breakpoints, which is less than a poll of such peers takes.

If its host has no session, it now asks the peers at once, and waits up to 500 ms for them.

`TestSupervisedStartOnACutOffHostAsksItsPeers` shows it.

Cost: while a host has no session, each Go command waits for a poll, so up to 500 ms more.

What remains: a worker can still start unarmed if its peers are over about 120 ms away, or if the host has been cut off and its agent has yet to notice.
