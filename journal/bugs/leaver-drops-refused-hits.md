# A host left with hits that the coordinator's disk had refused

Found by a model tester of disk faults.

- **How it showed.** 90 hits were gone, with no run or note.
- **Cause.** Leaving never counted as a loss.
- **Fix.** The agent says whether the coordinator has all its hits, and is named if not. That is written again until the disk takes it, and lists fail meanwhile. The hits come if the host returns.
- **Cost.** The protocol has a new field.
- **Test.** `TestAHostThatLeavesWithRefusedHitsIsNamed`.
