# A stopped agent left its services frozen after the pause had lapsed

Found by a model tester of the known bugs. A follower heard nothing from its leader for 6.5 s of its own clock.

**Cause.** Only the agent thawed a pause.

**Fix.** `lull freezer` thaws 20 ms before the hold runs out, if the agent has not. An agent that wakes later sees that the clock has been read, and so does not turn it back.

**Cost.** The freezer reads the clock page four times a second in a pause.

**Test.** `TestTheHolderThawsAPauseThatItsAgentLetsRunOut`, and the end of `TestARousedSleeperEndsAPinnedHold`.
