# Passes that waited for a reader were numbered host by host

Found by a model tester of hits and counts under faults.

- **How it showed.** After an outage, `--times 4` listed passes 2, 4, 6 and 8.
- **Cause.** A pass whose condition was untested had no place in its counter, so its host reported nothing.
- **Fix.** Reports cover those passes too, as in [slow-capture-loses-its-number](slow-capture-loses-its-number.md).
- **Cost.** The same as there.
- **Test.** `TestPassesThatWaitedForAReaderOnTwoHostsAreNumberedByTime`.
