# A false condition in a loop made transactions abort

Found by a model tester of the clock and the roster of hosts. A scan of 200,000 rows under a lock went from 1 ms to 400, on an idle host.

**Cause.** Each pass is a trap of some microseconds, and that time was neither erased nor counted.

**Fix.** The stub counts its traps, and wakes the agent after each 2,048. From 4,096 in 80 ms, the agent holds the clock for as long as the count keeps rising. It brakes if the horizon is not engaged. A line that stays that hot for a million passes or 6 s is left alone until it has cooled for 10 s, since the fleet would otherwise never run.

At first the bound was 8,192, which one thread cannot reach if a trap takes 10 µs. It still cannot reach this one at 20 µs.

**Cost.** One locked addition in each trap. The whole fleet waits during a burst. With no stopping breakpoint on that host, the clock runs at a quarter for 3 s after it.

**Test.** `TestALoopDoesNotSeeTheTimeOfItsFalseConditions` and `TestOnlyBurstsOfTrapsAreErased`.
