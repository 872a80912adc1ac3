# A capture that was late said that a waiting caller had returned

Found by a model tester who stalled the coordinator for 0.2 s.

**How it showed.** 9 or 10 of 10 captures said "no longer waits for this call" of a caller that did wait at the hit.

**Cause.** A capture delays its reply for 20 ms. After that the caller gets it, and its host cannot tell that from a caller that had given up. A
goroutine that moved during the copy, or was not in it, got the same label.

**Fix.** The hit's agent believes `returned` only if the reply is still held when the callers arrive, or the handler was done before the hit. The rest
are the new gap `too-late`. The crowd test and `verify` had accepted the false label, and no longer do.
At first they shared `not-read` with readings that fail. A review of the tests found that the checks, which must allow a late capture, then allowed a failed one too.

**Test.** `TestACallerThatWasReachedLateHadNotReturned` in e2e/sharing.

**Cost.** None.
