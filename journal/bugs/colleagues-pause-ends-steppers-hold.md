# A colleague's pause ended the hold of a user who was stepping

- **Found by** a model tester of the clients.
- **Showed:** Bob paused and continued while the fleet ran for Ann's step. Her `pause --for 1h` was gone.
- **Cause:** The step kept her hold meanwhile, and gave it back only for her own pause.
- **Fix:** Every pause that ends a running step first gets that hold back.
- **Cost:** Bob's `continue` no longer resumes the fleet.
- **Test:** `testdata/shares.txt` in internal/coordinator/floor.
