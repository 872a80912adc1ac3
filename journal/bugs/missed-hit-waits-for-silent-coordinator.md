# A hit that missed the fleet waited for a silent coordinator, on a running clock

- **Found by:** `TestLostCoordinator -all-faults`, where the coordinator is stopped in a step. One service stood still for 2 s at a time, and lost its lease.
- **Cause:** A stop's hit that cannot stop the fleet is a snapshot, and its thread waits for the coordinator for half of `--snapshot-wait`. That is 40 ms by default, and 2 s in the tests.
  The agent went by its connection, which lasts for 10 s of silence. Two such threads took both of the service's processors.
- **Fix:** The clock's messages show the silence sooner: at the lapse of a hold, or after 2 s. From then on such a hit waits for no answer, and one that is waiting goes on.
- **A wrong first fix** asked only after "a step is under way", which was the reason that these hits gave.
- **Test:** That one. Its stage alone, repeated, failed in six of six runs before the fix, and in neither of two after it.
