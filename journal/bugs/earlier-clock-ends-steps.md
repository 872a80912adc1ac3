# Every step failed after the coordinator restarted with an earlier wall clock

Found by a model tester of the core, from a lead in the code.

**How it showed.** `next` said "the step is over" until the agent restarted.

**Cause.** A coordinator numbers its steps from the time of day, and an agent refused every number below the last one that had ended.

**Fix.** The agent refuses only the last 4,096 numbers, which is more than a late call can lag.

**Test.** The step machine's transcript in internal/agent/step.

**Cost.** None.
