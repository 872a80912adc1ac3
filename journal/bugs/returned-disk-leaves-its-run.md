# Hits that return with their disk still count as lost

Open. Found by a model tester of hits under faults.

- **How it showed.** An agent went back and forth between two disks. All 40,000 hits were listed, and a run said that 6,109 were lost.
- **Cause.** A run has only a number, so nothing ties it to the hits that come back.
- **Fix.** None has been tried for this. The [other miscounts](lost-disks-miscount-passes.md) of that workload are fixed.
- **Test.** `TestHitsThatReturnWithTheirDiskAreLostNoMore`, which is expected to fail.
