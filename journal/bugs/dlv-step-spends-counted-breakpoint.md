# After a step onto it, Delve's counted breakpoint never stopped again

- **Found by** a model tester of the clients.
- **Showed:** `cond -hitcount 1 % 3` at the first pass, then `next` up to the third. Passes 6, 9 and 12 did not stop.
- **Cause:** In the middle of a period, the fleet's breakpoint counts only up to the next hit. It was replaced only if that hit was shown as a stop.
- **Fix:** A `continue` after a step asks the fleet for such a breakpoint's passes, and replaces it if its hit has gone by. So does a hit that comes as a capture, or is let go.
- **Cost:** That `continue` waits 1.5 s for the hosts' counts.
- **Later:** Passes during a replacement could be missed, and totals lacked the hits that a step took in. [The fleet now keeps the count](../fleet-keeps-counts.md), and each hit comes with its number.
- **Test:** `TestDelvesHitCountGoesOnAfterAStepOntoItsHit`.
- **Later tests:** `TestDelvesTotalHasTheHitsThatAStepTookIn`.
