# An agent's lost disk takes the hits that the coordinator has yet to get

Open, but counted.

Found by a model tester of the core. Of 30 captures, 20 came while the coordinator was down, and the agent then returned with an empty disk. `hits` listed 10, and nothing counted as skipped.

**Cause.** A hit leaves its ring once it is on the agent's disk, and only passes that still waited there were charged to a lost one.

**What is fixed.** Before captures and logpoints' hits leave their rings, the agent notes their number and their place in the log, in its run folder (`losses/unsent.go`).
At the next exchange, those that neither disk has count as skipped, and `lull breakpoints` gives the reason. This costs one small write to shared memory for each write to the disk.

**What is left.**

- The hits are still gone. Keeping them in their rings until the coordinator has them was weighed and not built: a ring would fill while the coordinator is away, and lose hits with no disk lost.
- The count goes with a reboot, and with its breakpoint. It misses hits that the coordinator had, if both disks are lost at once.
- The count can be too high: for a hit that was both stored and still in its ring as the agent ended, and if an old disk has a part of over 32 unsent writes of several breakpoints.

**Tests.** `TestHitsThatOnlyALostDiskHadAreOwnedUpTo` in e2e/sharing requires the count, and has the loss as an expected failure.
`TestOnlyHitsThatNeitherDiskHasCountAsLost` in internal/agent/losses covers old disks and partial exchanges.
