# On a host that is cut off, a Go command takes 2 s of its parent's clock

Open.

Found by a model tester of the fix for [supervised-start-unarmed](supervised-start-unarmed.md).

**Cause.** A program that is starting asks its peers for the breakpoints, and waits 2 s for one that is silent. That silence is remembered for only 10
s, so a job that runs each minute pays each time.

**Tried.** A wait of 20 ms let a supervisor's worker start unarmed in silence, which is worse. Remembering a silent peer until it answers, and asking
it in the background, has not been tried.

**Test.** `TestACommandOnACutOffHostMeetsItsTimeLimit` in e2e/sharing, as an expected failure.
