# A host's stalled disk hid its hits

Found by a model tester of disk faults.

- **How it showed.** Five hits were not listed, with no note, and were lost when the host left.
- **Cause.** Only a write that failed sent hits to the coordinator. One that hung did not.
- **Fix.** After 2 s a write counts as failed, and `lull status` says so.
- **Cost.** A slow disk has some hits sent twice.
- **Test.** `TestHitsGoRoundAStalledDiskAndAPassThatWaitsForItsNumber`.
