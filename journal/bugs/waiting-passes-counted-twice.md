# Passes that waited for a reader were counted again after their host's services had ended

Found by a model tester of the record of requests under faults. Six passes were counted as twelve, and one was listed as the tenth.

A pass went to the disk before its verdict came, and the verdicts went with `/dev/shm`, so the next agent numbered it again.

A stored pass keeps its counter's name and its number there. If that counter has gone, the agent asks the coordinator what became of it, and numbers again only the passes that were never counted.

`TestRebootSkipsNoNumber` and `TestPassesThatWaitedForAReaderAreCountedOnce` show it.

Cost: one call for each lost counter.
