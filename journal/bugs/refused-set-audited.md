# A refused `set` was audited as if it had been made

Found by a model tester of the operator's tools.

**How it showed.** `lull set order 7.5` was refused, and `lull audit` listed it like any other assignment.

**Cause.** The entry was written before the reader had planned the assignment.

**Fix.** It is written after the plan, and still before the change. If the agent then refuses or does not answer, a second entry says `set not confirmed`.

**Test.** `TestRefusedSetIsNotAuditedAsMade` in e2e/inspecting.

**Cost.** None.
