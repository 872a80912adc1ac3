# A false condition pauses the fleet while its reader is slow

Open. Found by [a comparison of the manual's promises](../weakened-promises.md).

**How it shows.** A stop has a condition that needs a reader, and that reader is stopped. One pass whose condition is false paused a fleet of two hosts for 5 s. The pause is erased, and charged to the breakpoint.

**Cause.** The thread must wait on its line until the answer comes, since the pass may be a hit. It may hold a lock that other hosts are timing, so after 10 ms the whole fleet stops.

**Tried and undone.** The thread held only its own host's clock for the whole test. No pause was listed, but the fleet lost the time all the same: 3.5 s, for a wait that ended after 3 s.
No clock may pass the slowest by more than the tolerance, so one host's hold stops them all. `lull status` then no longer named the reader as the cause.

**Why it stays.** To let the thread go on would turn a true condition's stop into a capture whenever a reader takes over 10 ms.

**Test.** `TestAFalseConditionPausesNoFleetThoughItsReaderIsSlow` in e2e/sharing is an expected failure.
