# Requests hung at the gate after their stop was cleared

Found by a model tester of the clock. Six tagged requests came together for a `--mine` stop. After `clear` and `continue`, some never reached their handlers.

**Cause.** A waiting request polled only the gate's time. One that slept through the short opening found the gate closed again, and no host asked for stops any more.

**Fix.** The gate is deleted, so no request waits. [That page](gate-delays-inside-sender.md) has the cost and the tests.
