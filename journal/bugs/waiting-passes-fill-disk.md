# Passes that waited to be counted could fill their host's disk

Found by a model tester of stored data. With a host away, a few `--times 1` captures grew `agent.db` by 25 MB a second.

Each waiting pass was stored with its stack, under a limit of a million passes and none of bytes. At that limit the oldest went in silence, though with `--times` it is the hit.

They now have 128 MB, and 32 MB for one breakpoint. Later ones wait without their stacks, and say so if they turn out to be hits. Past the million the newest are counted as skipped.

`TestPassesThatWaitToBeCountedHaveBoundedRoom` shows it.

Cost: a hit that comes late in a long wait has no stack.
