# A count's hits are lost if an agent restarts while no disk has them

Open. Found by a model tester of hits under faults.

- **How it showed.** 90 passes came while a lone coordinator's disk and their host's were full, and the agent restarted. `--hit-count '<= 100'` had 10 hits, with no note.
- **Cause.** The counter's spans call such a hit a miss, since the coordinator usually stores it. Only the agent's memory has the ruling that says otherwise.
- **Fix.** None has been tried. The spans could have the numbers of hits that were not stored.
- **Test.** `TestTheSpansShowAHitThatOnlyItsHostHas`, which is expected to fail.
