# On a slow link, a backlog of passes jammed every logpoint of its host

Found by a model tester of stored data, with 15 MB of passes behind a link of under 16 Mbit/s.

A request to the reader had up to 64 passes or 8 MB, and 2 s for all of them. One that took longer was sent again as it was, for ever, and every later pass of that host queued behind it on the disk.

Now the breakpoints of a request that timed out get a lane each, and the lanes take turns. A lane starts again from one pass, doubles that while answers are quick, and gives a single pass
up to 128 s. Fresh passes of other breakpoints are read meanwhile.

`TestSlowPassesAreReadInOrderAndHoldUpNoOthers` shows it.

Cost: after a time-out, each breakpoint's hits are still listed in order, but not in order with another's.
