# An editor that closed in its step ended the other clients' shares of the hold

- **Found by** a model tester of the clients.
- **Showed:** The command line's `pause --for 1h` was gone, and the fleet ran.
- **Cause:** A cancelled call or an ended session failed the step, and did not stop the fleet again.
- **Fix:** The fleet stops again if any share is left.
- **Cost:** Ctrl-C in a step now leaves the fleet paused, as a step that runs out of time does.
- **Test:** `testdata/shares.txt` in internal/coordinator/floor.
