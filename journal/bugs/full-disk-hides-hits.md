# With one full disk for both daemons, `lull hits` listed nothing and succeeded

Found by a model tester of stored data, under `lull up`.

**Cause.** An agent whose disk is full offers its hits by another call than the exchange of logs, and only the exchange noted a refusal.

**Fix.** Both do, so the list fails with the disk's error until the hits are in.

**Test.** TestHitsThatNoDiskTakesAreSaidToBeMissing.

**Cost.** None.
