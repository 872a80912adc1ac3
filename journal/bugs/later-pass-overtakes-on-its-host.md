# A count picked a later pass of the same host

Found by a test: 13 of the first 152 seeds of `TestFloodsCountsAndConditionsAreAccountedFor` picked a wrong pass, with no note. CI runs one seed.

**Cause.** There were three.

- A fresh capture asked a reader at once, and so took its number ahead of earlier passes that waited on the disk.
- Passes that the process cannot number were copied and read side by side. A late agent numbered them in any order, as reading the code suggested and a stalled agent then showed.
- A pass that a host and a copy of its disk offered at once took two places under `--times`.

**Fix.** Such passes take turns, in the order of their times on their host. A capture's quick reading counts only if no earlier pass is untested. Otherwise it joins the reader's queue, and other hosts wait for it. The coordinator looks for a pass among the hits just before it numbers it.

**Cost.** A capture that follows an untested pass is read twice. One with `--mine` or `--trace` can ask for its callers 10 ms later. Not measured.

**Left at first.** Stops, snapshots and `error --times` take no turns. By the code, a pass that the agent can judge alone can still overtake one that waits for a reader, as when only some passes' interfaces or requests are in doubt.

**Test.** `TestAFreshCaptureDoesNotOvertakeOneThatWaitsForAReader` and `TestPassesThatALateAgentFindsTogetherAreNumberedByTime` in e2e/sharing, and `TestAPassThatACopyOfItsDiskOffersTooIsOneHit` in internal/coordinator/counts.

**Fixed.** Every pass that has no place yet is [pending](../watermarks.md), whatever its kind. One that counts while an earlier one is untested waits behind it in the reader's queue. `TestAPassThatNeedsNoReaderDoesNotOvertakeOneThatDoes` in e2e/sharing failed before, with an error that the process could compare by itself after one that it could not.
