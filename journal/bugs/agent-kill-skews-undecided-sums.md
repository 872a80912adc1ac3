# After kills of an agent, the sums of undecided passes by reason are wrong

Found by a model tester of disk and network faults. After tens of kills, "148 undecided" stood beside reasons that added up to 135. In another run, 410 stood beside 431. The list of hits was right.

**Cause.** The sums are saved up to 100 ms after a pass, and apart from its record. A kill between the two writes loses the count, or has the next agent count the pass again.

**Tried.** Saving each count at once still leaves two writes. Under tens of kills, 400 passes then summed to 400, 401 and 402. It would also cost a write for each pass. A fix must work out the sums from the listed passes.

**Test.** `TestAnUndecidedPassStaysInItsSumThroughAKill` in internal/agent/losses expected the lost count.

**Fixed.** Hosts keep no sums of undecided passes. The coordinator [derives them](../pass-log.md) in the write that lists each pass or run. `TestTheSumsByReasonAreThoseOfTheListedPasses` replaces the test of the host's sums.
