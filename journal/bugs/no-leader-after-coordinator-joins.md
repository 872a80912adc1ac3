# Two healthy coordinators elected nobody, if the leader was lost just after a join

- **Found by:** a model tester of the three coordinators, and `TestALeaderThatIsCutOffConfirmsNothing`.
- **How it showed:** Every command failed with "no quorum", for good.
- **Cause:** The leader and the newcomer alone had committed the newcomer's vote. hashicorp/raft refuses a candidate that has no vote in the receiver's configuration.
- **Fix:** A candidate is judged by its log alone, as Raft's thesis and the gate's simulation have it. A member is ready only once it has applied the latest configuration.
- **Cost:** None.
- **Test:** `TestTwoElectALeaderThoughOneMissedTheOthersJoin`.
