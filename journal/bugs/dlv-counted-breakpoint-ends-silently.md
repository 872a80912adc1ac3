# A counted breakpoint of Delve's client ended after one snapshot

- **Found by** a model tester of the clients.
- **Showed:** With `% 2`, the second `continue` never returned.
- **Cause:** Any breakpoint with a hit count and one hit was taken for spent.
- **Fix:** It is set again unless its test can never be met again.
- **Cost:** None.
- **Test:** `TestDelvesHitCountsGoByAllOfABreakpointsPasses`.
