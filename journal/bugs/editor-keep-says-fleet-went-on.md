# `:keep` said that the fleet had gone on while it was still held

- **Found by** a model tester of the clients.
- **Showed:** With hits queued, the editor then showed another request, which its user took for the snapshot.
- **Cause:** The answer was a fixed text.
- **Fix:** It goes by the fleet's state, and says for whom that is still paused.
- **Cost:** None.
- **Test:** `TestKeepSaysWhetherTheFleetHasGoneOn`.
