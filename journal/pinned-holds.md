# A hold that outlasts a dead agent

An agent that is stopped in a pause keeps its processes frozen while the page's hold runs out. If it comes back, it moves the
hold's end itself. If it is killed, the kernel thaws them, and their clock jumped by all that the fleet had gained.

| Option | Result |
|---|---|
| The next agent or the watchdog mends the page | Too late: the processes run from the moment of death. |
| A flag that the first reader clears after it moves the hold's end | Two readers can both see the flag, and the slower one then takes the clock back. Rejected on paper. |
| **The slot names the end that is pinned, and the first reader after it swaps that end for the present** | Chosen: one atomic operation, which can succeed only once. The longest gap of a 2 ms sleeper was 11 to 15 ms on crowded cores. |

The price is that nothing records when the agent died. An idle host would stand still until its next request: 9.0 s behind after
9 s, where the ramp gives 8.1. So a pause also ends the sleep of one Go runtime's monitor, which reads the clock as soon as it runs.
A host with only idle programs in other languages still falls behind, and closes that by rate.

Stubs of earlier releases know nothing of this, and would disagree with newer ones. So only a page that was set while no process used it is ever pinned.
