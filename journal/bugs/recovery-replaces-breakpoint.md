# After a lost or old database, a new breakpoint took the id of one that a late agent knew

Found by a model tester of stored data. With the agent held up for 3 s, `break` gave out id 1 again. The merge then kept only one of the two,
or neither if the old one had been cleared.

**Cause.** The merge reads a missing id up to `LastID` as removed. That holds for one history, and a coordinator that stops waiting after a few seconds begins a second.

**Fix.** While some known host has not called since the start, or no host has shown the roster to be the fleet's, ids come from the time of day, and the registry
lists them apart from `LastID`. The two histories then have no id in common, and merge. Small ids resume when all hosts have called.

**Wrong guesses.** Refusing `break` would let one dead host block all users, and cannot work with an empty disk, which knows of no host. Ids of nine digits were never armed: a trap has 26 bits for them.

**Test.** TestBreakpointsOfBeforeAndAfterALossBothStand.

**Cost.** Ids of eight digits after a restart with a host away, even if the disk was sound. Left: a coordinator that has lost its key as well is a new fleet, and takes the old one over only if it has had no breakpoint.
