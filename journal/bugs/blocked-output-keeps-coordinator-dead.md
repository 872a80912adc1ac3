# `lull up` did not restart a dead coordinator while its own output was blocked

Found by a model tester of the operator's tools, in the code. With the output going to a full pipe, a killed coordinator stayed dead.

**Cause.** The supervisor said that it was starting one before it did so, and that write waited.

**Fix.** It does not wait for those messages.

**Cost.** The message may come after the new coordinator's first lines.

**Left.** `lull restart` still waits for blocked output. So does any process of the fleet once it has filled its own pipe.

**Test.** TestUpRestartsAKilledCoordinatorWhileItsOutputIsBlocked in e2e/frontend.
