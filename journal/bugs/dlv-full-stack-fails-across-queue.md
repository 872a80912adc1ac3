# Delve's `stack -full` failed across a queue

- **Found by** a model tester of the clients.
- **Showed:** It gave one error and no frame.
- **Cause:** A sender's frame has no variables to read, which failed the whole stack.
- **Fix:** That frame gets one unreadable variable, with the reason.
- **Cost:** None.
- **Test:** `TestDelvesFullStackHasEachServicesFrameAndFile`.
