# A restart on a full disk gave out the places under `--times` again

Found by a model tester of disk faults.

- **How it showed.** `--times 40` listed 60 hits.
- **Cause.** Only the coordinator's memory counted the hits that its disk had refused.
- **Fix.** Each agent names them in its next session. It keeps them in its run folder, in case it restarts too.
- **Cost.** The protocol has a new field.
- **Test.** `TestHitsThatWereNeverStoredKeepTheirPlacesThroughARestart`, `TestTheNextAgentNamesTheHitsThatWereNeverStored`.
