# Steps from a counted stop shifted Delve's hit count

- **Found by** a model tester of the clients.
- **Showed:** `cond -hitcount 1 % 4` at the first pass, `continue`, and `next` through pass 5. It then stopped at passes 9 and 13, with totals of 8 and 12.
- **Cause:** Once the fleet's breakpoint had had its one hit, nobody asked for its passes. Its successor went on from that hit.
- **Fix:** It goes on counting, so a `continue` after a step asks for its passes, and so does a new hit count.
- **Cost:** Each of those waits 1.5 s for the hosts' counts.
- **Left:** That breakpoint has no second hit, so one that falls within a step does not stop. With no step, other requests' passes between its hit and the pause are left out.
  Other breakpoints stop at the right passes, but [their totals lack the hits that a step took in](dlv-step-spends-counted-breakpoint.md).
- **Test:** `TestDelvesHitCountHasThePassesThatWereSteppedAfterItsHit`.
