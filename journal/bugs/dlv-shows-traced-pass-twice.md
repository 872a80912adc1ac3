# A change of a busy tracepoint showed some passes twice

- **Found by** a model reviewer of the code.
- **Showed:** Passes were repeated at the changes of its expressions.
- **Cause:** The new logpoint is set before the old is cleared, so that no pass is lost. A pass in between hits both.
- **Fix:** The two hits of one trap have the same process, goroutine and time, and the second is dropped. A first try wanted equal times, but rounding leaves them 1 ns apart.
- **Cost:** None.
- **Test:** `TestAChangeOfABusyTracepointShowsNoPassTwice`.
- **Later:** [Breakpoints now change in place](../fleet-keeps-counts.md). A logpoint has one version at a time, so no hit is dropped.
