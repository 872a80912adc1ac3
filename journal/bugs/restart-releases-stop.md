# The next agent tested a stop's condition again, and let its thread go

Found by a model tester of the stop protocol. The agent was killed in a stop whose condition a reader had tested. The stop was still shown, but could not be stepped.

Nothing in the ring said that a pass had been judged, so the next agent judged it afresh: with no reader yet, or after `set` had changed the variable.
In the same way a pass that had been dropped or reported, but lay behind an unfinished one, could be counted as skipped a second time.

Each entry now has marks above its number: that it meets its condition, that its request is proven, and that an agent has finished with it.

`TestStopIsNotTestedAgainByTheNextAgent` shows it.

Cost: one or two more writes to the ring for each pass; not measured.
