# A hit count forgets the passes of a host that left, if the database is lost and the agents restart

Open.

Found while fixing [lost-db-shrinks-count](lost-db-shrinks-count.md). A host made 20 passes and left. Ten more came while the coordinator and the other agent were away, and `--hit-count 300` fired on pass 310. With none in that time, it was right.

**Cause.** The other agents keep a departed host's count only in memory.

**Why it stays.** No fix has been tried. They would have to store it.

**Test.** `TestTheCountOfAHostThatLeftOutlivesTheDatabaseAndTheAgents` in e2e/sharing, as an expected failure.
