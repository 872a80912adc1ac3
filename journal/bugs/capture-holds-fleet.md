# A capture that never hit held the fleet nearly all the time

Found by a model tester of the fixes. Its line was in a loop of 500,000 passes that repeated after 150 ms.

**Cause.** The fix of [hot-line-aborts-on-idle-hosts](hot-line-aborts-on-idle-hosts.md) bounded each burst, but not their sum.

**Fix.** A host may erase 6 s at once, and then a twentieth of real time.

**Cost.** Beyond that, a loop sees the time of its traps again.

**Test.** `TestBurstsThatRepeatTakeASmallShareOfTheFleetsTime`.
