# A stopped catch-up began again with the next coordinator

Found by a model tester of the clock and the roster of hosts. The clock ran 4% fast after a restart, with no pause since `--stop`.

**Cause.** The refusal was only in memory.

**Fix.** It is stored beside the flag of a running catch-up.

**Cost.** One more key in the state. Older releases ignore it.

**Test.** `TestADeclinedCatchUpOutlivesItsCoordinator`.
