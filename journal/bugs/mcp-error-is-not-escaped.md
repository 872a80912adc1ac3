# A tool's error was neither escaped nor cut

- **Found by** a model tester of bad input.
- **Showed:** A service's control characters reached the coding agent, and one error had 2 MB.
- **Cause:** Only answers were treated.
- **Fix:** Every tool's error is, including the SDK's own.
- **Cost:** None.
- **Test:** `TestACodingAgentsErrorsAreEscapedAndShort`.
