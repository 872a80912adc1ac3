# A first breakpoint slowed the fleet's clock on hosts that had room

Found by `TestFirstBreakpointDoesNotSlowSmallHosts`, which failed now and then with the clock 1 to 3.5 s behind. A log of each brake and each reading of the cores showed three causes.

1. One full reading, as when the services start, was remembered for 10 s. A host whose cores were 45% busy then braked to send its build.
2. The CPU time of sending builds was charged as a flood of hits, though there was no hit.
3. A reader on the same cores filled them for a second, and the little that the agent did meanwhile overdrew a full host's allowance.

**Fix.** A host remembers for 3 s that it had room at the clock's full rate. Meanwhile it does not brake for sending a build, nor for being full if it has no hits. With no hits, sending is not charged.

**Wrong guess.** That it would do to leave out the time of niced processes, such as the reader. The cores still read 80%.

**Tests.** That one, and `TestABurstDoesNotKeepAHostFull` and `TestSendingABuildIsNoFlood` in `internal/agent/governor`.

**Cost.** A host that has become full in the last 3 s sends a build with no brake. The harm of that was not measured. Cores that other work keeps full still bring the brake, as they should, so the first test needs its cores to itself.
