# `lull dlv` ended stops whose condition had been true

- **Found by** a model tester of the clients' fixes.
- **Showed:** After `break` and `cond`, a condition on something that other goroutines change lost stops without a word. And a `cond` or a `toggle` revived a breakpoint whose hit count had passed.
- **Cause:** After any change of a breakpoint, each of its stops was judged again in the frozen fleet. A change also sent the client's idea of whether it was disabled.
- **Fix:** Stops are judged again only from a change of the condition until the fleet is seen to run, and one that is ended so is named on the standard error. A breakpoint whose count has passed stays disabled.
- **Cost:** None. A stop that comes during the change itself is still judged in the frozen fleet.
- **Test:** `TestDelvesChangedBreakpointLosesNoStopAndGainsNone`.
