# The command line got no share of a hold by stepping

- **Found by** a model tester of the clients.
- **Showed:** Closing the prompt resumed the fleet under `lull next`.
- **Cause:** Only a client with a session got a share.
- **Fix:** That condition is gone.
- **Cost:** Such a stop lasts until `lull continue`.
- **Test:** `testdata/shares.txt` in internal/coordinator/floor.
