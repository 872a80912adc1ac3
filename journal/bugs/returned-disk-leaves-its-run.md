# Hits that return with their disk still count as lost

Found by a model tester of hits under faults.

- **How it showed.** An agent went back and forth between two disks. All 40,000 hits were listed, and a run said that 6,109 were lost.
- **Cause.** A run has only a number, so nothing ties it to the hits that come back.
- **Fix.** The run folder keeps which writes of the host's log each run was charged for. When a disk has them again, the run is withdrawn, and its other passes get a new one.
- **Left.** Passes that waited for a number or a reader have no such writes, so their runs stayed until [a later fix](returned-queue-leaves-its-run.md). With two disks swapped four times in 40,000 passes, a capture and a logpoint were exact, and a count still had a run of "at most" 5,705.
- **Cost.** Up to 128 more entries in the run folder's sums.
- **Test.** `TestHitsThatReturnWithTheirDiskAreLostNoMore`, `TestADiskThatReturnsWithSomeHitsLeavesARunOfTheRest`.
