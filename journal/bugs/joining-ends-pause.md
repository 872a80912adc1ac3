# Adding the second coordinator ended a pause

- **Found by:** a model tester of the three coordinators.
- **How it showed:** The fleet resumed, and the stop was not kept.
- **Cause:** The lone term ended at once, to start the replicated log.
- **Fix:** The newcomer waits, and says why, until the fleet runs.
- **Cost:** The join takes as long as the pause.
- **Test:** `TestASecondCoordinatorWaitsForTheEndOfAPause`.
