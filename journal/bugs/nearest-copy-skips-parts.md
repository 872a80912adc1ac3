# Past a process's pace, a global slice or struct was not read in the nearest whole copy

Found by a model tester. `print cache[5]` gave the value as of the last whole snapshot, but `print cache[5:7]` gave elements that were "not captured".

**Cause.** Only a value that could not be read at all was asked of the other copy.

**Fix.** So is one with a child that could not be read. The older value takes its place only if all of that one can be read.

**Test.** `TestPastItsPaceALargeProcessStillGivesItsRequest` in e2e/snapshots.
