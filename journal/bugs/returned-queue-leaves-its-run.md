# Waiting passes that return with their disk still count as lost

Open. It is what is left of [returned-disk-leaves-its-run](returned-disk-leaves-its-run.md).

- **How it shows.** Passes wait for a number or a reader, their agent runs on another disk, and then on theirs again. They are listed, and a run says that they were lost.
- **Cause.** The run folder has only each queue's sums, which do not tell one disk from another.
- **Tried.** The fix for hits goes by the stamps of their writes, which these queues lack. Nothing else has been tried.
- **Test.** `TestWaitingPassesThatReturnWithTheirDiskAreLostNoMore`, which is expected to fail.
