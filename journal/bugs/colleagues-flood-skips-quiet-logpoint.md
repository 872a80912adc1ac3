# A colleague's flood left a quiet logpoint unread

Found by a model tester of many users on one fleet.

- **How it showed.** Over half of 120 hits had no message.
- **Cause.** The agent came to a quiet pass seconds late, when its copy had been written over. And once a flood had lasted, the stub took every breakpoint for a part of it. A flood's first passes, which the stub cannot yet tell from quiet ones, pushed out every unread copy.
- **Fix.** While it works through a flood, the agent looks for new quiet passes and copies them first. They are still listed in order. It also resets the stub's count for a quiet breakpoint. A flood, or a breakpoint that was just over its budget, pushes out no copy and leaves half the slots free. Looking ahead alone left 1 to 4 unread, and with the free slots one run in four still had 1. So a place that has half of the copies now replaces only its own.
- **Cost.** A flood gets 8 copies from a late agent, not 16. Not measured: one more count of each large batch.
- **Test.** `TestAQuietLogpointIsStillReadLateInAFlood`, `TestAReservedTurnEndsWhereItJoins`, `TestAFloodThatBeginsReplacesOnlyItsOwnCopies`, `TestAFloodLeavesAQuietLogpointItsCopy`.
