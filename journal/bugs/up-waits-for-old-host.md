# `lull up` said that it was up while its services waited for a host of an earlier run

Found by a model tester of the fix for [moved-coordinator-wrong-clock](moved-coordinator-wrong-clock.md), which caused it.

**How it showed.** Another machine had once joined the fleet, and was off. No service started, there was no login for 30 s, and then `lull up`
reported success.

**Cause.** The coordinator now waits for any host that may have the clock, and `lull up` ignored that its services had not joined.

**Fix.** `lull up` logs in at once, names the host and the cure, and says that it is up only when its services have joined. The wait itself stays,
since the clock is never guessed.

**Test.** `TestUpSaysThatItWaitsForAHostOfItsLastRun` in e2e/frontend.

**Cost.** One `lull forget`.
