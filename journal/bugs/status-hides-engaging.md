# `status` did not say that stops were off while the fleet engaged

A lead from a model tester. After a restart of the coordinator, a breakpoint's hits were only captured until the fleet had engaged, and the status gave no warning.

**Cause.** The status gave a reason only for a clock that was being learnt, or a host that was silent, unaligned or had not joined. So it also left out a round trip that is too long.

**Fix.** It also gives one whenever a breakpoint may stop the fleet and that is not engaged. It costs nothing.

**Test.** `TestStatusSaysThatStopsAreOffUntilARestartedFleetHasEngaged` in `e2e/sharing`.
