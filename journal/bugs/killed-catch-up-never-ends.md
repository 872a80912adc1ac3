# A coordinator that was killed while it caught up never did

- **Found by:** a model tester of the three coordinators.
- **How it showed:** Every attempt failed with "create coordinator.db.new: file exists".
- **Cause:** Nothing removed the copy that an earlier attempt had left.
- **Fix:** Each attempt removes it, before and after.
- **Cost:** None.
- **Test:** `TestACatchUpThatWasKilledBeginsAgain`.
