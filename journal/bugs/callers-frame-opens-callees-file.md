# An editor showed a caller's frame in the callee's file

Found by a model tester.

**How it showed.** Two services had been built in one folder, and only one had a breakpoint. An editor opened that one's `main.go` for the other's frames. So did Delve's client for a step or a function's breakpoint that ended there.

**Cause.** The adapter looked only in folders that had breakpoints. `lull dlv` had no sum for a stop's file.

**Fix.** Both choose the file by its sum, also among the folders beside a known one. A plain build has no sums, and a tracepoint on a function asks for none, so those still get the likeliest file.

**Cost.** `lull dlv` makes one more call at a stop in a build from another folder.

**Test.** `TestEditorsOpenTheFileOfAServiceThatHasNoBreakpointInIt` in e2e/frontend.
