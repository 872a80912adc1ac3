# Waiting passes that return with their disk still counted as lost

It was what was left of [returned-disk-leaves-its-run](returned-disk-leaves-its-run.md).

- **How it showed.** 2,500 passes waited for a reader, and their agent ran on another disk and then on theirs again. All were listed, and a run said that 180 were lost.
- **Cause.** The run folder had only each queue's sums, which do not tell one disk from another.
- **Fix.** Each queue has the name of the last agent that added to it. A run is withdrawn when a disk has that name and at least that total. Its passes then count as joining again, so that a second loss of the disk is noticed.
- **Runs that stay.** Passes that a count has yet to test are dropped from a disk that returns, so they are lost indeed. If a count has gone on without the passes, `--times` may have picked later ones, so their run stays and says "at most".
- **Left.** [An older copy of the disk](older-copy-leaves-its-run.md) gives nothing back.
- **Test.** `TestWaitingPassesThatReturnWithTheirDiskAreLostNoMore` and the others in internal/agent/queues_test.go. Twelve orders of swaps, outages and `clear` were also run on a real fleet, with five kinds of breakpoint.
