# Delve's client was not told of a stop that was let go

- **Found by** a model tester of the clients.
- **Showed:** Its `continue` went on waiting after a colleague's step had let its stop go.
- **Cause:** `lull dlv` did not follow stops in the list of hits.
- **Fix:** It does, and prints each that it has not shown.
- **Cost:** None.
- **Test:** `TestEveryClientTellsOfAwkwardHits`.
