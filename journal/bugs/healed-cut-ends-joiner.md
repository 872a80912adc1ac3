# A joining coordinator exited just after a cut had healed

- **Found by:** `TestEveryChangeOfCoordinatorsOutlivesAFault` with `-cuts`, in 3 of 120 runs.
- **How it showed:** It ended with "the leading coordinator cannot reach this one".
- **Cause:** The leader called it back on a connection from during the cut, which then timed out.
- **Fix:** The leader calls back on a new connection.
- **Cost:** One handshake for each request to join.
- **Test:** `TestAnOldConnectionsFailureTurnsNoJoinerAway`.
