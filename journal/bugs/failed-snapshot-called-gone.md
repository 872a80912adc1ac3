# A snapshot that had failed was said to have expired

Found while records were made with their daemons stopped at random. For a hit whose snapshot was never kept, `lull steps` and `lull goroutines` said that it "is gone: it expired, was discarded", and so on. `lull stack` gave the true reason.

**Cause.** The error went by the hit's kind alone.

**Fix.** It gives the hit's note, which says why none was kept.

**Test.** `TestASnapshotThatCannotBeStoredSaysSo` in e2e/snapshots. **Cost.** None.
