# A service that gave up its network failed its probe

Found by a model tester of [the change that dials as the service](root-agent-dials-for-service.md). The service listened, called `unshare`, and went on serving.

**Cause.** Each dial entered the namespace that the process had just then.

**Fix.** The agent holds the one that it first saw. An agent that starts later sees only the new one.

**Test.** `TestAServiceThatGivesUpItsNetworkIsStillProbed` in internal/agent/probe.
