# With the agent away, one breakpoint's flood pushed out another's hits

Found by a model that read the manual against the promises. Once 131,072 hits waited in a process's ring, every further hit was only counted as skipped, also the one hit of a quiet breakpoint.

The ring's room went to whichever came first.

Each breakpoint now counts its hits while the agent is behind. One that has made over 200 may fill the ring only as far as before, and 16,384 more places are left for the others.

`TestFloodLeavesRoomForAnotherBreakpoint` shows it.

Cost: 512 KB more of `/dev/shm` at the worst, and a few instructions for each hit; not measured. If `/dev/shm` has no room past the reserved 12,288, the first to come still win.

**Its copy.** The quiet hit still had no stack, since the flood had run up the debt and went on overwriting the 16 copies. Now a breakpoint's first four passes behind a flood are copied whatever the debt, and a flood
copies only into free slots. `TestAFloodLeavesAQuietBreakpointItsCopy` shows it.
