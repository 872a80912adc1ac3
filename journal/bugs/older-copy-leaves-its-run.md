# Waiting passes that return on an older copy of their disk still count as lost

It is what is left of [returned-queue-leaves-its-run](returned-queue-leaves-its-run.md).

- **How it shows.** Passes wait for a number or a reader. Their agent runs on another disk, and then on a copy of theirs that has only the earlier ones. Those are listed, and a run says that all were lost.
- **Cause.** The run folder has how many passes were lost, and not which.
- **Tried.** A queue now names its last writer, which proves that a disk has all of a run's passes. It does not say how many of them a copy has: some of the copy's may have been listed before the loss, or kept their places in a ring.
- **Test.** `TestPassesThatReturnOnAnOlderCopyAreLostNoMore` in internal/agent, which was expected to fail.

**Fixed.** The run folder now has [a log of which passes wait](../pass-log.md), so each disk gives back just those that it has. The test passes, for both queues.
