# `lull up` did not restart a dead coordinator while its own output was blocked

Found by a model tester of the operator's tools, in the code. With the output going to a full pipe, a killed coordinator stayed dead.

**Cause.** The supervisor said that it was starting one before it did so, and that write waited.

**Fix.** Its own messages wait in a queue of 4,096 lines, so neither that nor `lull restart` waits for the output.

**Cost.** The message may come after the new coordinator's first lines.

**Left.** A process of the fleet waits once it has filled its own pipe, as it would without lull.

**Test.** TestUpRestartsAKilledCoordinatorWhileItsOutputIsBlocked in e2e/frontend.
