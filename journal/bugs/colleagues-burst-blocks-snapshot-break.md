# A colleague's hundred breakpoints kept one waiting for 20 s

Found by a model tester of many users on one fleet. All were `break --snapshot`.

**Cause.** Admission went by the order of the calls.

**Fix.** It uses the rounds by user that the hosts' queues have.

**Cost.** None.

**Test.** `TestUsersTakeTurnsToSetBreakpoints`.
