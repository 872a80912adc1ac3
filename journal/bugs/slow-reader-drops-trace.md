# A stop had no trace id if its reader was slow

Found by `TestBuilds`, once beside other builds, and by `TestWorkIsGivenOnlyToItsOwnRequest` on starved cores.

**Cause.** Where only a context proves a trace id, the agent asks a reader. It waited 500 ms, and took no answer for "none".
Those two runs logged no reason. On one crowded core the slowest of 179 answers took 452 ms, and a reader that is stopped for a second shows the same failure each time.

**Fix.** A stop waits 5 s, as for a condition, and a step's end 1.5 s. After that the hit's warning says that the id is unknown. A snapshot with no pause waits 500 ms, since its forks wait too.

**Cost.** With a stalled reader such a stop is shown that much later. The fleet is paused meanwhile.

**That fix had three faults,** found by a model tester of the core.
- A host that could not call the coordinator held the fleet for 8 s, where 3 are promised. The hold is now extended only once an empty question has been answered. That costs such a stop one more trip.
- An agent that had only just restarted asked before it had joined, and blamed the reader. The empty question waits for the session.
- The word was in the hit's note, which a snapshot's outcome overwrites. It is now in its warning.

Sharing the 5 s with conditions was tried, so that a stalled reader would cost them once. A model tester of that found that no later stop had an id, since only an answer restores that credit. It was undone.

**Tests.** Those of e2e/shapes/traces_test.go. The restart's test first passed without the fix, since `--times` had made the agent wait for its session.
