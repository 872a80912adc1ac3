# One host's stalled disk blocked arming, new members and then all stops

Found by a model tester of the core, who froze an agent's home. `break` failed after 20 s, and a new member hung. After a change of leader the host never joined.

**Cause.** The agent wrote its files of plans under the locks that arming and joining need. It also waited without end for its copy of a binary.

**Fix.** Those writes are made in order in the background. It waits 2 s for one, or 10 s for a binary, and not at all while one is overdue.

**Test.** `TestAStalledDiskHoldsUpNoPlan` in internal/agent/plans.
