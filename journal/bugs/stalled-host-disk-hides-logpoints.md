# Passes waited behind a stalled disk, and nothing said so

Found by a model tester of the core. A pass missed its reader while the agent's home was frozen. `lull hits` then said "No hits yet", and `lull status` showed no trouble.

**Cause.** The reader's queue waits for its write without end. Only the outbox's own writes counted as a stall.

**Fix.** Any commit that takes over 2 s does. `lull status` names the disk, and `lull hits` the host.

**Left.** Passes that need a reader still wait until the disk answers.

**Test.** `TestAnyWriteThatStallsIsAProblem` in internal/agent/outbox.
