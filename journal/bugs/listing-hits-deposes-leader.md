# A hundred long listings cost the leader its lead

- **Found by:** a model tester of the three coordinators.
- **How it showed:** With the leader on one core, most of the commands failed, and a pause ended.
- **Cause:** Every listing ran at once, and heartbeats waited behind them in Go's scheduler. A [longer lease](busy-leader-resigns.md) alone did not help, since the followers then elected another.
- **Fix:** Pages of hits are read in turns, by one more than half as many readers as cores.
- **Cost:** A short listing may wait behind long ones.
- **Test:** `TestAListingWaitsWhileOthersHaveEveryTurn`.
