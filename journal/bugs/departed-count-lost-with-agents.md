# A hit count forgot the passes of a host that left, if the database was lost and the agents restarted

Found while fixing [lost-db-shrinks-count](lost-db-shrinks-count.md). A host made 20 passes and left. Ten more came while the coordinator and the other agent were away, and `--hit-count 300` fired on pass 310.

**Cause.** The other agents kept a departed host's count only in memory.

**Fix.** Those counts are among the coordinator's notes, which have a [backup](snapshot-has-one-copy.md) before the host has left. No pass is numbered until the notes that hosts have brought are read.

**Test.** TestTheCountOfAHostThatLeftOutlivesTheDatabaseAndTheAgents in e2e/sharing.
