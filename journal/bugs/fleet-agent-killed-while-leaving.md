# `lull agent --fleet` killed its agent while that waited to leave

- **Found by:** a model tester of the operator's tools.
- **How it showed:** The coordinator was away for 6 s. The host never left, so stops stayed off.
- **Cause:** The agent got a service's 5 s before SIGKILL, though it waits 10 s for a coordinator.
- **Fix:** Daemons get longer than a watchdog gives its agent.
- **Cost:** A hung daemon holds up the end of `lull up` for 25 s, not 5.
- **Test:** `TestAFleetsAgentHasLongerToLeaveThanItsServices`.
