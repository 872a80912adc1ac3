# `lull up` recovered a lost database before it had started any agent

- **Found by:** a model tester of the operator's tools.
- **How it showed:** It waited 10 s, and then went on without the users' breakpoints, which the agent's home still had.
- **Cause:** It started the agents only once the coordinator had recovered.
- **Fix:** It starts them as soon as the coordinator answers at all.
- **Cost:** None.
- **Test:** `TestUpRecoversALostDatabaseFromItsHosts`.
