# An editor showed a pass twice when its logpoint was edited

- **Found by** a model tester of the clients.
- **How it showed.** Over 20 edits of a busy logpoint, 12 of 432 passes were printed twice.
- **Cause.** The new logpoint is set before the old is cleared, and a pass in between hits both.
- **Fix.** The adapter drops the second hit, with the code that `lull dlv` had for this. Two logpoints that both stay on a line still print each pass.
- **Cost.** None.
- **Test.** `TestAnEditOfALogpointShowsNoPassTwice`.
- **Later:** [Breakpoints now change in place](../fleet-keeps-counts.md). A logpoint has one version at a time, so no hit is dropped. The test is now `TestAnEditOfALogpointChangesItInPlace`.
