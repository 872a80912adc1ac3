# A negative breakpoint number gave the exit code 1

- **Found by** a model tester of the clients.
- **Showed:** `lull clear -- -1` looked like a failure of the fleet.
- **Cause:** Any integer was sent on.
- **Fix:** A number below 1 is a usage error.
- **Cost:** None.
- **Test:** `TestABreakpointsNumberBeginsAtOne`.
