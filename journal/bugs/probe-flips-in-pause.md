# A failing probe passes once its agent restarts in a pause

Found by a model tester of the operator's tools.

**How it showed.** A service that was not ready answered 200 for the rest of the pause.

**Cause.** The last answer was only in the agent's memory.

**Fix.** Each change of it is written to the agent's folder in /dev/shm, and the next agent begins from that.

**Test.** `TestAFailedProbeOutlivesItsAgent` in e2e/adopt; `TestAClosedPortStaysClosedForTheNextAgent`.

**Cost.** None.
