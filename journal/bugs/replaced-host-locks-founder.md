# A founder in doubt did not say which hosts it waited for

- **Found by:** a model tester of [that doubt](old-founder-confirms-and-loses.md), before its release.
- **How it showed:** Its only host had been replaced. It refused changes "until a host calls", though the new one had.
- **Cause:** The refusal is needed, but its words were wrong. The founder sees the same disk and the same calls if two others have joined, lead the old host, and are cut off. Whatever it confirmed then would be [lost](old-founder-confirms-and-loses.md).
- **Fix:** The error names whom it waits for, and says to start an only coordinator without its ticket. On Kubernetes that is done for it, so replacing every node locks nothing. `lull forget` was a way out for a while, but hosts that are gone say nothing about other coordinators.
- **Cost:** None.
- **Test:** `TestAFounderThatNoEarlierHostCallsConfirmsNothing`, `TestOnlyAnOnlyCoordinatorWithItsKeyStartsWithoutATicket`.
