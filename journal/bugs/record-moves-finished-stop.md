# A record moved the thread of a stop whose breakpoint had finished

Found by `TestARecordLeavesAStopOnItsLineAlone`, once, with six suites on four cores.

**How it showed.** A user was shown a stop of a `--times 1` breakpoint, while its goroutine was already three lines further.

**Cause.** A record gives way to a stop on the same thread. The coordinator named the stopping breakpoints that stood when the step began, and one
that has had its last hit no longer stands, though that hit still waits its turn.

**Fix.** The agent marks a parked hit as a stop when it finds it, and a record's step gives way to any such hit.

**Test.** The same test, which meets this order only by chance. With 300 ms of sleep put before the step's request, it failed 3 of 3 times without
the fix, and passed 3 of 3 with it.

**Cost.** One field of the unreleased protocol 6 changed.
