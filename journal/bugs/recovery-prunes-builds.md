# A coordinator with a lost database deleted the binaries that its hits needed

Found by a model tester of stored data. The agents restored the hits, but those from before the last 1 GiB of releases could never be read again.

**Cause.** The first pruning ran as the coordinator started, and asked a log of hits that was still empty.

**Fix.** Nothing is pruned unless the roster is known, every host on it is connected and has sent its hits, and the disk has refused none.
An agent, which pruned by age alone, now keeps the builds that its own log needs.

**Test.** TestAnEmptyDatabasePrunesNoBuild, TestAHostKeepsTheBuildsOfItsHits.

**Cost.** While a host is silent and not forgotten, `builds` only grows. A host that is off the roster cannot speak for its hits.
