# An agent's lost disk took the hits that the coordinator had yet to get

Found by a model tester of the core. Of 30 captures, 20 came while the coordinator was down, and the agent then returned with an empty disk. `hits` listed 10, and nothing counted as skipped.

**Cause.** A hit leaves its ring once it is on the agent's disk, and only passes that still waited there were charged to a lost one.

**First attempt: count them.** The agent noted how many hits each write had, and those that neither disk had later counted as skipped. The hits were still gone. The count was also too high for a hit that was both stored
and still in its ring. Keeping hits in their rings was put aside then, for fear that a ring would fill while the coordinator was away.

**Fix.** A capture, a logpoint's hit, an undecided pass and a pass that waits for a reader keep their ring places until the coordinator has them (`agent/retained.go`). That fear is met by a bound: at 4,096 open places the oldest
quarter is given up, and so are the rings of more than 32 processes that have ended. An agent with an empty disk takes the passes from the rings again, and lists each. Their values were on the disk, and each hit says so.
An agent whose disk is whole looks each pass up first, so a restart repeats no work and makes no pass undecided.

Only a hit that gives up its place is now noted, so none is both counted and listed again. If a disk has a part of some noted writes, the sums cannot say whose hits are missing, and the reason says "at most".
Ranges of ring numbers would make that exact too. They were not built: with two breakpoints that take turns, a range holds one hit, so the list has no bound.

**What no fix can do.** Past those bounds, or with a reboot as well, the only copy of the hit was on the lost disk.

**Tests.** `TestHitsThatOnlyALostDiskHadAreListedFromTheRing` and `TestUnsentPassesKeepTheirValuesThroughARestart` in e2e/sharing.
`TestOnlyHitsThatNeitherDiskHasCountAsLost` and `TestACountThatMayBeTooHighSaysSo` in internal/agent/losses.
