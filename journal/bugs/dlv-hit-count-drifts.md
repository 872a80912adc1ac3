# A hit count that is added to a used tracepoint drifted

- **Found by** a model tester of the clients' fixes.
- **Showed:** After one stop, `on 2 trace` and `cond -hitcount 2 % 4` traced passes 4, 13 and 17.
- **Cause:** The fleet counts a new breakpoint from zero, so `lull dlv` sets one for the next hit only, and the following one at the client's `continue`. A tracepoint stops nobody, so the passes in between are not counted.
- **Fix:** That change is refused at once, and the breakpoint stays as it was. Counting on would need a new kind of hit count, with a phase.
- **Cost:** A used tracepoint must be set anew to get a `%` count, unless its passes are a multiple of it.
- **Test:** `TestATracepointIsRefusedACountThatWouldDrift`.
- **Later:** [Breakpoints now change in place](../fleet-keeps-counts.md). A used tracepoint now takes any count. `TestDelvesUsedBreakpointTurnsToTracesAndCountsOn` replaces the test of the refusal.
