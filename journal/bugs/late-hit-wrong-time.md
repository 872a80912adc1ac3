# A hit that was read late had the wrong time

Found by a model tester of the record of requests under faults. After an agent had been away for 6 s with a stopping breakpoint set, its hits were dated up to 6 s early.

The ring has a hit's real time. The agent took the real time since then off the fleet's time, as if the fleet's clock had run at full rate. A stop that was read late got the time of reading.

The clock page now remembers the points at which its rate changed, beginning with the curve that the last agent left, and a hit is looked up there. Having the stub write the fleet's time
would be simpler, but an entry has no room for it.

`TestPastIsWhatTheClockReadThen` shows it.

Cost: up to 128 KB in the agent. A hit from before the last agent's last curve, or more than 4,096 writes of the clock ago, is still dated at full rate from the oldest point.
