# A capture that never hit held the fleet nearly all the time

Found by a model tester of the fixes. Its line was in a loop of 500,000 passes that repeated after 150 ms, and its owner had the role `snapshot`.

**Cause.** The fix of [hot-line-aborts-on-idle-hosts](hot-line-aborts-on-idle-hosts.md) bounded each burst, but not their sum, and did not ask whose traps they were.

**First fix.** A host may erase 6 s at once, and then a twentieth of real time. That user could still take a third of the fleet's first half minute.

**Second fix.** The stub also counts each site's traps. A burst is erased only for the breakpoints of users who may hold the fleet. Anyone else's hot breakpoint is suspended on that host, so the loop is not slowed either.

**Cost.** One more locked addition in each trap. Such a user gets no more hits from a host once one of its processes has passed the line 5,000 times in about 100 ms. Beyond the host's budget, a loop sees the time of other users' traps.

**Tests.** `TestBurstsThatRepeatTakeASmallShareOfTheFleetsTime`, `TestARationedBreakpointsBurstEndsWithNoHold` and `TestTheRoleSnapshotCannotHoldTheFleetWithALoop`.
