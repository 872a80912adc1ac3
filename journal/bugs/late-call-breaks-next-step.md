# A late call of one step ended the next

Found by a model tester of the clients.

**How it showed.** After `step --remote` from a fan-out or a retried call, a later `next` lost its request and failed after a minute, or was refused with "the step is over".

**Cause.** A sibling call still bore the mark of the step that had ended. The coordinator answered with step 0, meaning none. Since [the fix for an earlier clock](earlier-clock-ends-steps.md), the agent took so low a number for a new coordinator, and ended the open step.

**Fix.** Step 0 is never opened.

**Test.** The step machine's transcript in internal/agent/step.

**Cost.** None.
