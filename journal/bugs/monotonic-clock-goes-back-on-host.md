# The monotonic clock went back between two jobs of a host

Found by a model tester of the clock and the roster of hosts. After a catch-up and an agent's restart, a job read 1.2 s less than the one before it.

**Cause.** Setting an idle host's clock put the monotonic clocks at the kernel's values, which a catch-up had passed.

**Fix.** Each goes on from the higher of its own value and the kernel's, for as long as the host keeps its clock page.

**Cost.** None.

**Test.** `TestSettingAnUnusedClockTakesNoMonotonicClockBack`.
