# Many lists of goroutines at once exhausted an agent

Found by a model tester of many users on one fleet.

**How it showed.** Sixty users listed a service of 200,000 goroutines. The agent took over 700 MiB, and every command failed.

**Cause.** Each call made a list of its own, all at the same time.

**Fix.** An agent makes one list of a process at a time, and gives it to all who were waiting when it began. So it does for requests in flight, and so does a reader for a paused process.

**Cost.** A call may wait for the list that is under way before its own begins.

**Test.** `TestACrowdSharesOneReadingThatBeganAfterItCame` in internal/base/memo.
