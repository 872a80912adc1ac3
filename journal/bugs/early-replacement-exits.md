# A replacement coordinator exited if it came too soon

The manual said to start another coordinator in place of a lost one. One that started 3 s after the loss was told that the fleet had three, and exited. The fleet was then one fault from having no quorum.

**Cause.** A silent member keeps its place for 10 s, and the leader had only one kind of refusal.

**Fix.** While a member is not ready, the newcomer waits and says why. Giving it the place at once was rejected, since a member that only restarts would lose its own.

A replacement that had the fleet's first ticket also waited for ever once the founder was lost, since that ticket names no other coordinator. It cannot learn of them, so its log and the manual now ask for a new ticket.

**Test.** `TestAReplacementThatComesEarlyWaitsForThePlace` in `internal/coordinator/replica`.
