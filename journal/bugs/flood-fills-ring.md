# With the agent away, one breakpoint's flood pushed out another's hits

Found by a model that read the manual against the promises. Once 131,072 hits waited in a process's ring, every further hit was only counted as skipped, also the one hit of a quiet breakpoint.

The ring's room went to whichever came first.

Each breakpoint now counts its hits while the agent is behind. One that has made over 200 may fill the ring only as far as before, and 16,384 more places are left for the others.

`TestFloodLeavesRoomForAnotherBreakpoint` shows it.

Cost: 512 KB more of `/dev/shm` at the worst, and a few instructions for each hit; not measured. If `/dev/shm` has no room past the reserved 12,288, the first to come still win.

**Its copy.** The quiet hit still had no stack, since the flood had run up the debt and went on overwriting the 16 copies. Now a breakpoint's first four passes behind a flood are copied whatever the debt, and a flood
copies only into free slots. `TestAFloodLeavesAQuietBreakpointItsCopy` shows it.

**Its lateness.** Hits reach the coordinator in the order of their host's log, so a capture behind 350,000 was 3 to 14 s late. With over 5,000 on their way, an agent now also sends a capture straight to the coordinator,
up to eight for each breakpoint and then two a second. The id makes the later copy harmless. Logpoints keep their order, and counted hits their numbers, so those still wait.
Reordering the outbox was weighed, but the wait is mostly in the exchange after it. `TestAQuietCaptureIsListedWithItsStackAheadOfAFlood` in e2e/finding.
