# A wait at the gate used up the server's own deadlines

Found by a model tester of the clock. A `--mine` stop waited, and the coordinator died. A tagged upload then waited for 3 s, and failed its server's `ReadTimeout` of 1 s.

**Cause.** net/http sets its deadlines before the handler, and the fleet's clock ran during the wait.

**Fix.** The gate is deleted, so no request waits. [That page](gate-delays-inside-sender.md) has the cost and the tests.
