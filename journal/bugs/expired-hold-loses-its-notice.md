# Nobody was told of a hold that ran out beside another

- **Found by** a model tester of the clients.
- **Showed:** `lull status` named neither the kept stop nor the cleared breakpoint.
- **Cause:** The notice was stored only if no hold was left.
- **Fix:** It is always stored, and outlasts the colleague's `continue`.
- **Cost:** The colleague sees it too.
- **Test:** `testdata/shares.txt` in internal/coordinator/floor.
