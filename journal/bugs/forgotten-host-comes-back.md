# A forgotten host comes back with a lost database

Open. No fix has been built.

Found by a model tester of the latest fixes.

**How it shows.** The coordinator dies and loses its database within milliseconds of `lull forget`, or before any agent is connected. The host is then on the roster again.
Stops are off and `lull hits` fails, and lull names the host.

**Cause.** `Forget` in internal/coordinator/roster returns once the coordinator has the change. A change of the roster alone waits 2 ms for each host before it is delivered.

**What to try.** Wait briefly for one connected host to apply that version. That leaves the case in which none is connected.

**Test.** `TestAForgottenHostStaysAwayAfterALostDatabase` in e2e/sharing is an expected failure. It keeps the other agent away, so as not to depend on the milliseconds.

**To avoid it.** Forget the host again.
