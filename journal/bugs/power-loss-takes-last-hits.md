# A host that loses power takes the hits of its last moment

A [stated limit](../../docs/limits.md).

Found by the independent checker, which excuses the last 750 ms.

**Cause.** A pass writes its hit to shared memory and goes on. The agent stores it a moment later. Such a hit was never shown or listed.

**Proof.** A hit outlives its machine only once a disk or another machine has it. That takes time, and power can fail within that time, so every design has a moment in which the pass has run and its only record is in memory.
The most that a design can do is keep the thread from going on meanwhile, so that the lost pass had no effect. The thread then waits for a sync or a round trip, which has no bound. If its clock runs, the service can miss a deadline.
If the clock is held, each logpoint pauses the fleet, and captures and logpoints exist to avoid that. No answer is taken back: `lull hits` lists from the coordinator, so whatever it has listed has left the host.

**Test.** `TestAHostThatLosesPowerTakesOnlyHitsThatNobodyHasSeen` in e2e/finding.
