# On a cut-off host, a worker that a supervisor started ran unarmed

Found by a model tester of the fixes. It came with the fix of [command-waits-for-coordinator](command-waits-for-coordinator.md). With peers 10 to 20 ms away, a worker missed a breakpoint that they had.

A program that a member runs waited only 20 ms for newer breakpoints, which is less than a poll of such peers takes.

The first fix asked the peers if the host had no session, and waited 500 ms. That missed far peers, and the ten seconds in which a dead session still looks alive.
[wrapped-member-starts-unarmed](wrapped-member-starts-unarmed.md) has the fix for both, and its cost.

`TestSupervisedStartOnACutOffHostAsksItsPeers` shows it.
