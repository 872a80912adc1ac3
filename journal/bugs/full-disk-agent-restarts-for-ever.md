# An agent with a full disk restarted for ever once it had a new id

Found by a model tester of disk and network faults. A host was forgotten and returned. Its agent restarted seven times a second, and stops were off for everyone.

**Cause.** The new enrolment went only to the database, which refused it. Each agent began with the old id, and restarted on hearing the new one.

**Fix.** An enrolment that the database has refused is kept in the run folder, until a write succeeds. With `/dev/shm` full too, there is nowhere to keep it.

**Test.** `TestTheNextAgentHasTheEnrolmentThatTheDiskRefused` in internal/agent/session.
