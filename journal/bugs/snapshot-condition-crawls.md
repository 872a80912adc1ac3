# A snapshot whose condition needed a reader made the whole fleet crawl

Found on a real application. `--snapshot --if 'r.URL.Query().Get("customer") == "acme"'` never matched, and at 20 passes a second the fleet kept 42 to 45% of its time, with no hit and no notice.

**Cause.** Each pass was tested in an erased pause, and after each resume the clock ramps up from a low rate.

**Fix.** The thread already holds its own host's clock. The agent now copies it and asks a reader with no pause, for up to 10 ms. A clear answer settles the pass, and a miss only releases that clock.
If the reader is slower, or the copy has no value, the fleet pauses for a frozen copy as before. Stops gain the same.

| Passes a second | Fleet time, over 6 s on four cores |
|---|---|
| 20, before | 42% |
| 20, after | 98 and 99%; 82% with a test suite on the same cores |
| 4, after | 95% |

**Not chosen.** Testing as a capture does, with no hold. The thread would have gone on by the time of a match, or its service would feel the wait.

**Left.** A reader that always needs over 10 ms still costs a pause for each pass, until the breakpoint is suspended at 5 a second.

**Test.** `TestAFalseConditionThatAReaderTestsPausesNoFleet` in e2e/finding.
