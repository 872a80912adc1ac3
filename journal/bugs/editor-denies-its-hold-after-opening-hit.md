# After `hit ID` at a stop, an editor denied that its user held the fleet

- **Found by** a model tester of the clients.
- **Showed:** The console said that the fleet ran, and `:keep` was refused. The fleet was paused for that user all along.
- **Cause:** The opened hit took the stop's place, and the adapter took any snapshot to mean that there was no hold.
- **Fix:** The adapter remembers the stop beneath the hit. It says that the fleet is still paused, and `:keep` keeps that stop.
- **Cost:** None.
- **Test:** `TestAnEditorKeepsItsStopWhileItShowsAnotherHit`.
