# After its session lapsed, Delve's client stopped at the wrong pass

- **Found by** a model tester of the clients.
- **Showed:** With `== 5`, three passes, and `lull dlv` stopped for 11 s, it stopped at pass 8 and showed a total of 5.
- **Cause:** The count went with the fleet's breakpoint, which was set again without a word.
- **Fix:** Nobody has counted the passes in the gap, so no number is right. A lost breakpoint with a hit count is disabled, and `continue` fails and says why.
- **Cost:** That refusal also comes if the line had no pass, and after the breakpoint has expired or another client has cleared it.
- **Later:** One that was disabled when it was lost, or was changed before the next `continue`, still counted on from the last hit that was shown. [The fleet now keeps the count](../fleet-keeps-counts.md), so nothing is left to count on from. The next change says that the count is lost, and the one after it counts from zero.
- **Test:** `TestDelvesClientIsToldThatACountWasLost`.
- **Later tests:** `TestDelvesClientIsToldOfALostCountAtItsNextChange`.
