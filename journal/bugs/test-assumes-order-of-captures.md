# A test took the first capture that was listed for the first pass

- **Found by** running `TestTies` beside a busy loop. `captured-job` failed in 9 of 60 runs.
- **How it showed.** It read the stack of the handler's own job, and complained that its caller was proven.
- **Cause.** A capture is [listed once its callers are copied](../../docs/commands.md#the-order-of-hits), so the second can come first.
- **Fix.** The test chooses the hit by the number of its pass. What it asserts is the same.
- **Test.** `checkCaptureOfOthersJob` in e2e/links then passed 100 of 100 runs.
- **Elsewhere.** `TestForksOutwaitAStalledReader` failed in the same way in a build that delays calls at random. It and its neighbour now sort their two hits by the times of their passes.
