# Steps from a counted stop shifted Delve's hit count

- **Found by** a model tester of the clients.
- **Showed:** `cond -hitcount 1 % 4` at the first pass, `continue`, and `next` through pass 5. It then stopped at passes 9 and 13, with totals of 8 and 12.
- **Cause:** Once the fleet's breakpoint had had its one hit, nobody asked for its passes. Its successor went on from that hit.
- **Fix:** It goes on counting, so a `continue` after a step asks for its passes, and so does a new hit count.
- **Cost:** Each of those waits 1.5 s for the hosts' counts.
- **Later:** That breakpoint had no second hit, and passes between its hit and the pause were left out. [The fleet now keeps the count](../fleet-keeps-counts.md): the breakpoint changes its test in place, so nothing is replaced and nothing waits 1.5 s.
- **Test:** `TestDelvesHitCountHasThePassesThatWereSteppedAfterItsHit`.
- **Later tests:** `TestDelvesUsedBreakpointTurnsToTracesAndCountsOn`.
