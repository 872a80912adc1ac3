# Two tests of the reader gave a handler 10 ms to block

Found by reading the tests for fixed waits. It was not seen by chance, in 51 runs on crowded cores.

**Cause.** A copy leaves out a goroutine that is not waiting, and shows a gap there. `TestWaitingGoroutinesAreShown` and `TestCopiesHaveTheStacksOfTheFrozenProcess` want a handler's frames above
its worker's, and only sleeps of 10 to 30 ms let the handler reach its wait. With the handler delayed by 60 ms, both failed with `<too-late>` in its place.

**Fix.** They wait until the handlers and clients have blocked. With the same delay, both passed five runs of five.

**Test.** The same two. **Cost.** None.
