# `until` lost the stop if its own agent was restarting

Sent just after the stop's agent was killed, `until` failed in 3 of 3 runs. The fleet stayed paused, but the stop was gone.

**Cause.** The step failed at the first call that the agent did not answer.

**Fix.** The first call is repeated to the next agent, under the same step id, as the calls that follow a request already were. If the thread has moved meanwhile, the step fails.

**Test.** `TestUntilOutlastsTheRestartOfItsOwnAgent` in e2e/holds.
