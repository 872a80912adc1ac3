# At the prompt, `continue` missed the last stop of a breakpoint with `--times`

Found by a model tester of the clients, with one host slow to stop. `continue` said that the fleet was running, and the script ended.

The breakpoint is cleared when its last hit is listed, which can be before the fleet has stopped, or while that hit waits behind another user's.
The prompt took no breakpoint to mean no stop.

It now waits while any listed stop of its user has been neither shown nor reported as let go.

`TestPipedContinueWaitsForTheHitOfAFinishedBreakpoint` shows it, with a hit that waits its turn. Its first version stopped another host's agent instead.
On crowded cores the hit was then sometimes listed only after the watchdog had killed that agent, for a reason that was not found. The cost is that of [the snapshots' fix](piped-continue-skips-snapshots.md).
