# A founder in doubt did not say which hosts it waited for

- **Found by:** a model tester of [that doubt](old-founder-confirms-and-loses.md), before its release.
- **How it showed:** Its only host had been replaced. It refused changes "until a host calls", though the new one had.
- **Cause:** A new host cannot show that a disk is old, so the refusal is meant, but its words were wrong.
- **Fix:** The error names the hosts and `lull forget`.
- **Cost:** None.
- **Test:** `TestAFounderOnItsLoneDiskConfirmsNothingUnheard`.
