# Delve's `next` stepped another request

- **Found by** a model tester of the clients.
- **Showed:** An election ended the stop, and `next` moved the request that stopped after it.
- **Cause:** A step named no stop.
- **Fix:** `lull dlv`, `lull dap` and `lull mcp` send the number of the stop that they showed.
- **Cost:** None.
- **Test:** `TestDelvesClientActsOnlyOnTheStopThatItWasShown`.
