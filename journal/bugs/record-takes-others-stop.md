# A record took away a colleague's stop on the same line

Found by a model tester of the core.

**How it showed.** With a stopping breakpoint and a `--record` on one line, the stop was listed but never shown in over half of the tries.

**Cause.** Both hits are one parked thread. If the record was announced first, it stepped that thread, and the floor dropped the queued hit as
overtaken.

**Fix.** A record's step takes in no queued hit, and its agent refuses to begin one on a thread that is also parked for a stop. The record then ends
with a note. A first attempt changed only the floor. Its test passed on a cached stack while the thread had moved, so the test now reads the goroutine
afresh.

**Test.** `TestARecordLeavesAStopOnItsLineAlone` in e2e/holds.

**Cost.** Such a record has no steps.
