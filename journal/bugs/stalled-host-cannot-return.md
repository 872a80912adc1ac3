# A forgotten host cannot return while its disk is stalled

Found by a model tester of disk faults. The host joined with a new id and then stayed silent, so stops were off. `lull status` named no disk.

**Cause.** Only a new agent can use a new id. The old one waits for its database before it ends, and the run folder gets the id only once a write has failed.

**Tried.** Ending the agent without that wait. Killed on a frozen file system, it kept a thread in an uninterruptible write, and no other agent had started 8 s later. So filing the id sooner would not help. A fix must change the id of a running agent's clock.

**Test.** `TestTheNextAgentHasTheEnrolmentOnWhichTheDiskHasStalled` in internal/agent/session expects the failure of the second part.
