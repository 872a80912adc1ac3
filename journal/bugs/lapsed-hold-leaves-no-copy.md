# A stop just after its agent had ended was listed with no stack

Found by `TestAgentThatStopsInGoodOrderLeavesItsMembersArmed` in e2e/finding, which failed in 3 of 5 runs on two busy cores.

**How it showed.** The hit, and a logpoint's on the same line, said "the thread is no longer parked at the breakpoint".

**Cause.** For a moment after an agent ends, its last grant still lets a thread hold the clock. When that hold ran out the thread went on with no copy of itself, which only a thread that waited with no hold left.

**Fix.** It leaves one in both cases. Only the copier uses it: a live read of such a thread is refused, as before.

**Cost.** One copy for each hold that runs out.

**Test.** `TestHoldEndsByItself` in internal/inject/trap, and the test that found it.
