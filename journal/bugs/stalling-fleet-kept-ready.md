# A waiting stop cost a fleet with repeated stalls 6% of its time

Found by a model tester. In the simulator one agent stalled for 2 s in every 33. The fleet was kept ready for ten minutes at a rate of 0.938, and the budget never applied.

**Cause.** The gauge left out the worst 3 s of the last 30, as one fault. It forgot each before the next came.

**Fix.** It also adds up what is lost beyond 2%, and a fleet has only windows once that is 6 s.

**Test.** `TestAFleetThatStallsAgainAndAgainIsNotKeptReady` in internal/coordinator/windows.
