# The debug console ignored a frame's number

- **Found by** a model tester of the clients.
- **Showed:** With no `frameId`, `frame 1 print x` read frame 0, and `up` stayed there.
- **Cause:** The scope kept `Opening`, which wins over its number.
- **Fix:** Picking a frame by number clears `Opening`.
- **Cost:** None.
- **Test:** `TestTheConsoleTakesAFramesNumber`.
