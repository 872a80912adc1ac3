# A line that was not JSON-RPC ended `lull mcp`

- **Found by** a model tester of bad input.
- **Showed:** The server exited, and the coding agent's breakpoints went with it.
- **Cause:** The library takes a decoding error for the end of its input.
- **Fix:** Each line is checked first, and a bad one gets JSON-RPC's error.
- **Cost:** Each message is parsed again, and must be on one line, as the protocol says. The library still ends a session for a line over its limit, or a batch in a version that has none.
- **Test:** `TestALineThatIsNoMessageGetsAnErrorAndEndsNothing`.
