# A hit count never fired if its hit went with the agent's disk

Found by a model tester of the core. An agent came back with an empty disk while its service lived. `--times 3` then had 0 hits of 13 passes, with none skipped.

**Cause.** Later passes took the places only of a lost counter's hits. The counter is in `/dev/shm`, and had outlived the disk.

**Fix.** The agent notes beside the counter how many hits it has stored. If its log has fewer, it says so once the coordinator has the rest, and the next passes take their places.

**Left.** The note follows the disk by up to 100 ms, so a hit of that last moment is not replaced.

**Test.** TestACountedHitThatGoesWithItsAgentsDiskIsReplaced in e2e/sharing.
