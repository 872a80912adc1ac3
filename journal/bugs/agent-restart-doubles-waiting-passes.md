# A restart stored waiting passes again

Found by a model tester of hits and counts under faults.

- **How it showed.** After a restart and a lost disk, ten passes were ten hits and a run of ten.
- **Cause.** The next agent could not find a ring's pass among those that waited for numbers.
- **Fix.** Those are indexed by id. The next agent looks there, and the outbox stores none twice.
- **Cost.** One more key in `agent.db` for each waiting pass.
- **Test.** `TestAPassThatTheNextAgentStoresAgainWaitsOnce`.
