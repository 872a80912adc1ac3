# A kept pause left out a process that did not fit

Found by a model tester of snapshots. The command succeeded and resumed.

**Cause.** It was a plain snapshot's job, in which any process but the first may fail.

**Fix.** The job fails if any Go process that can be read has no stored copy. See [keep-of-pause-drops-memory](keep-of-pause-drops-memory.md).

**Cost.** Such a pause cannot be kept until the quota is raised.

**Test.** `TestAPauseByHandIsKeptWholeOrStays`.
