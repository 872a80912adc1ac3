# A hold that ran out made a kept stop private

Found by a model tester of snapshots. An interrupted `continue --keep` had stored it, and a colleague had read it.

**Cause.** Every stop that was kept unasked was private, and replaced any earlier snapshot.

**Fix.** It stays public if it replaces a public one.

**Cost.** None.

**Test.** `TestAStopThatWasKeptStaysPublicWhenItsHoldRunsOut`.
