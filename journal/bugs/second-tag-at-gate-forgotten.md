# The gate forgot one of two requests that came together

Found by a model tester of the gate. Two users' tagged requests entered together, and one user cleared her stop. The other's request was then only captured.

**Cause.** The clock page had room for one request's key, so the horizon was lifted with the other request still in the fleet.

**Fix.** The gate is deleted, so no request waits. [That page](gate-delays-inside-sender.md) has the cost and the tests.
