# A pause that overtook a step said "paused", and the step then ran

Found by two model testers, with a user's own `next` and with a colleague's `--record` (record-runs-in-pause).

**How it showed.** `lull pause` came while a step was still being planned. It returned at once, and then the step's process ran alone, or the whole
fleet resumed.

**Cause.** The floor ended a step for a new hold only once the fleet ran for it. Before that, the fleet counted as stopped.

**Fix.** Any hold ends the step. `pause` and `wait` answer only once the step's agent has confirmed that its process is frozen again
(`Floor.AwaitStill`).

**Test.** `TestNothingRunsAfterAPauseThatOvertakesAStep` in e2e/holds, and the floor's transcripts.

**Cost.** A colleague's `pause` now also ends a step that would have finished inside the pause. `pause` waits one more call to that agent.
