# A forgotten host comes back with a lost database

Fixed by the [replicated log](../replicated-log.md): `lull forget` returns once two of three coordinators have the change. A lone one refuses a lost database.

Found by a model tester of the latest fixes.

**How it shows.** The coordinator dies and loses its database within milliseconds of `lull forget`, or before any agent is connected. The host is then on the roster again.
Stops are off and `lull hits` fails, and lull names the host.

**Cause.** `Forget` in internal/coordinator/roster returns once the coordinator has the change. A change of the roster alone waits 2 ms for each host before it is delivered.

**Test.** `TestAForgottenHostStaysAwayAfterALostDatabase` in e2e/sharing runs on three coordinators. It keeps the other agent away, so as not to depend on the milliseconds.
