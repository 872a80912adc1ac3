# A fleet that had been restored could not go back one coordinator at a time

- **Found by:** a model tester of upgrades, before the release.
- **How it showed:** The first coordinator with the fifth release never became ready.
- **Cause:** Its calls name no era, and were taken for those of the first.
- **Fix:** Such calls and answers count if they come from a member of the present group.
- **Cost:** A disk from before the restore is not recognised if it returns at a present member's address with the fifth release.
- **Test:** `TestAnEraTakesTheFifthReleasesCallsOnlyFromItsMembers`.
