# A request that was both tagged and picked lost its picks in a queue

- **Found by** a model tester of the connectors.
- **How it showed.** A `--query` logpoint in the consumer listed every pass as undecided.
- **Cause.** A message's token had room for picks only in place of a tag.
- **Fix.** It has room for three more.
- **Cost.** Eight bytes on each followed message.
- **Test.** `checkCrowdedPicks` in e2e/links.
