# Passes that had just been read went with their disk, uncounted

Found by a model tester of hits under faults.

- **How it showed.** 200 passes of a logpoint with a hit count waited for a reader. The agent was killed 60 ms after they could be read, and lost its disk. None was listed, and none was counted as lost.
- **Cause.** A pass that has been read, and now waits for its number, leaves its ring. That was marked in the ring at once, and in the run folder up to 100 ms later.
- **Fix.** Such a pass leaves as any other does, by `losses.Depart`, which saves the sums first.
- **Cost.** One write to the run folder for each process in a batch of such passes.
- **Test.** `TestPassesThatHaveJustBeenReadAreLostWithTheirDisk` in internal/agent.
