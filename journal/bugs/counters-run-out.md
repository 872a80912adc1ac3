# A counted breakpoint was accepted when no host had a counter left for it

Found by a model tester of stored data. With over 1,024 snapshot or counted breakpoints in the fleet, one more was accepted, and its member started unarmed.

Every host keeps a counter for every such breakpoint, whatever its group, since a restarted coordinator rebuilds its count from all hosts. Nothing told the coordinator of that limit.

It now refuses the 1,025th. A host has twice as many counters, because a cleared breakpoint keeps its own for a minute. A far higher limit was rejected: each takes 32 KB of `/dev/shm` on every host.

`TestFleetHasNoMoreCountedBreakpointsThanAHostCanCount` shows it.

Cost: a new refusal, and 32 MB more of address space in each member.
