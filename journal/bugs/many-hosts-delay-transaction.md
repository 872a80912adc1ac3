# A transaction over many hosts can be delayed past a lock's timeout

Open.

Found by reading, with [many-calls-delay-transaction](many-calls-delay-transaction.md).

**Cause.** A host learns what a caller has waited elsewhere only from the answer to its own first pass. So each host can add one wait beyond the bound.
The sum also leaves out the page faults that follow a fork, and the wait for a refusal, which was about 3 ms a call on busy cores.

**Considered,** and not tried. Asking first takes a round trip, which is half of the wait that it would save. A mark in the token would reach every callee in time, but the token has no room.

Halving the bound for a new call would refuse a request that is sent again after a late snapshot.

**Test.** `TestATransactionOverManyHostsIsDelayedOnlySoLongInAll`, as an expected failure.
