# A count's hits are lost if an agent restarts while no disk has them

Found by a model tester of hits under faults.

- **How it showed.** 90 passes came while a lone coordinator's disk and their host's were full, and the agent restarted. `--hit-count '<= 100'` had 10 hits, with no note.
- **Cause.** The counter's spans call such a hit a miss, since the coordinator usually stores it. Only the agent's memory has the ruling that says otherwise.
- **Fix.** The coordinator keeps the hits that its disk refuses, and stores them once it has room. And the spans give their numbers, so a host's next agent lists them too. Either is enough, unless the host's disk is lost or the coordinator restarts.
- **Cost.** Up to 32 MB of the coordinator's memory for each count while its disk is full. A counter has 1,000 spans, so its next agent may give up older passes, and says so.
- **Test.** `TestTheSpansShowAHitThatOnlyItsHostHas`, `TestHitsThatTheDiskRefusedAreStoredOnceItHasRoom`.
