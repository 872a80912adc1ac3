# A restart on a full disk gave out the places under `--times` again

Found by a model tester of disk faults.

- **How it showed.** `--times 40` listed 60 hits.
- **Cause.** Only the coordinator's memory counted the hits that its disk had refused.
- **Fix.** Each agent keeps them, and names them in its next session. If that agent has restarted too, they are still not counted.
- **Cost.** The protocol has a new field.
- **Test.** `TestHitsThatWereNeverStoredKeepTheirPlacesThroughARestart`.
