# An agent's full log dropped hits that no coordinator had

Found by a model tester of hits and counts under faults.

- **How it showed.** With the coordinator down, 200,000 of 1,200,000 hits were in no count, run or note.
- **Cause.** The log's limit took its oldest hits, sent or not, and the exchange passed over the gap.
- **Fix.** A hit that may be unsent leaves a trace in the write that drops it. Once the coordinator says which writes it has, the other traces become undecided runs. A capture whose stack was dropped says so. Counting at the drop itself was rejected: a message may be on its way, or its answer lost.
- **Cost.** A new table in `agent.db`, and one more write in an exchange that follows such a drop.
- **Test.** `TestEachHitIsListedOrInARunThoughTheLogIsFull`.
