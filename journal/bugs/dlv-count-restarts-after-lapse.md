# After its session lapsed, Delve's client stopped at the wrong pass

- **Found by** a model tester of the clients.
- **Showed:** With `== 5`, three passes, and `lull dlv` stopped for 11 s, it stopped at pass 8 and showed a total of 5.
- **Cause:** The count went with the fleet's breakpoint, which was set again without a word.
- **Fix:** Nobody has counted the passes in the gap, so no number is right. A lost breakpoint with a hit count is disabled, and `continue` fails and says why.
- **Cost:** That refusal also comes if the line had no pass, and after the breakpoint has expired or another client has cleared it.
- **Left:** One that is disabled when it is lost, or is changed before the next `continue`, still counts on from the last hit that was shown.
- **Test:** `TestDelvesClientIsToldThatACountWasLost`.
