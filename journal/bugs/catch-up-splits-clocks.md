# A catch-up leaves a silent host behind

Found by a model tester of the operator's tools.

**How it showed.** With one agent down during `lull catch-up`, its service fell behind the rest by 40 ms each second.

**Cause.** Each grant lets a clock gain for one more second. The coordinator went on renewing that for the hosts that it could reach.

**Fix.** Once a host has owed an answer for 250 ms, the ceiling is taken back to that of the last grant which it acknowledged, so all clocks stop gaining at the same value. The catch-up goes on when it is back or forgotten.

**Not chosen.** Waiting until the host counts as silent, which takes 2.5 s and so parts the clocks by 100 ms.

**Test.** `TestCatchUpWaitsForAHostThatDoesNotAnswer` in the simulator: five faults, at three moments, near and far.

**Cost.** A catch-up makes no progress while a host is away.
