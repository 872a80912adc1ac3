# Passes waited behind a stalled disk, and nothing said so

Found by a model tester of the core. A pass missed its reader while the agent's home was frozen. `lull hits` then said "No hits yet", and `lull status` showed no trouble.

**Cause.** The reader's queue waits for its write without end. Only the outbox's own writes counted as a stall.

**Fix.** Any commit that takes over 2 s does. `lull status` names the disk, and `lull hits` the host.

The queue also makes a small write before it begins a backlog. While that hangs, passes stay in their rings and are offered to a reader again.

**Cost.** One more write for each backlog.

**Left.** [Passes that are on the disk already](stored-passes-wait-for-failed-disk.md).

**Test.** `TestAnyWriteThatStallsIsAProblem` in internal/agent/outbox, and `TestPassesThatMissTheirReaderDoNotWaitForAStalledDisk` in internal/agent/unread.
