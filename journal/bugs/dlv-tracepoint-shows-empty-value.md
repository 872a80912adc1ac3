# A tracepoint's unread hit had an empty value

- **Found by** a model tester of the clients.
- **Showed:** Delve's client got an empty string, with no mark.
- **Cause:** The hit's note and warning were dropped.
- **Fix:** The value is marked unreadable, with the note as the reason. Other notes go to standard error.
- **Cost:** None.
- **Test:** `TestEveryClientTellsOfAwkwardHits`.
