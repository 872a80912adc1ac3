# With a full disk, one waiting pass held back all of a host's hits

Found by a model tester of disk faults.

- **How it showed.** A logpoint's hits stopped once another breakpoint's pass waited for its number.
- **Cause.** Hits went to the coordinator only from the head of the queue in memory.
- **Fix.** They overtake passes that have no verdict.
- **Cost.** None.
- **Test.** `TestHitsGoRoundAStalledDiskAndAPassThatWaitsForItsNumber`.
