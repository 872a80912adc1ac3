# A catch-up made long waits in C late

Found by a model tester of the clock and the roster of hosts. A sleep of 10 s ended 360 ms late by the program's clock.

**Cause.** At full rate, the hook gave the kernel the whole wait.

**Fix.** It gives fifteen sixteenths of a wait of over 50 ms, and then looks at the clock.

**Cost.** A wait of 10 s wakes twice more.

**Test.** `TestALongSleepLeavesRoomForACatchUp`.
