# A `continue` during a step did nothing

- **Found by** a model tester of the clients.
- **Showed:** It succeeded, and the step then brought the hold back.
- **Cause:** `continue` returned at once whenever the fleet ran.
- **Fix:** It ends its user's running step, and that step's hold.
- **Cost:** None.
- **Test:** `testdata/shares.txt` in internal/coordinator/floor.
