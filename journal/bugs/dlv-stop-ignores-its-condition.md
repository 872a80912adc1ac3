# Delve's client was shown a stop whose condition was false

- **Found by** a model tester of the clients.
- **Showed:** A request passed between `break` and `cond`.
- **Cause:** Delve's clients build a breakpoint in several calls, and the fleet runs meanwhile.
- **Fix:** A stop that the client has not been shown is judged again after each change of its breakpoint, and ended if it is no longer wanted. Arming only at `continue` would miss the requests that a user sends before that.
- **Cost:** None.
- **Test:** `TestDelvesConditionHoldsForAStopThatCameBeforeIt`.
