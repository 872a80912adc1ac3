# Services that started with a new coordinator got different clocks

Found by a model tester of the clock and the roster of hosts. After a pause and a restart, one service started on the old clock and another on real time.

**Cause.** With no busy host, a new coordinator chose real time. But a host that had just said it was idle could still start a service on the old clock.

**Fix.** With no busy host, the coordinator goes on from the idle hosts that have a clock.

**Cost.** An idle fleet keeps its lag through a restart of the coordinator, and waits for its ramp like a busy one.

**Test.** `TestAnIdleHostsClockOutlivesItsCoordinator`.
