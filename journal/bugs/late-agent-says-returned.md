# A capture that its agent copied late said that waiting callers had returned

Found by a model tester of the core, whose checker flagged it in a control with no fault.

**How it showed.** With the agent stopped for 0.1 s, 10 of 10 captures said "no longer waits for this call" of a caller that did wait at the hit.

**Cause.** [`returned` is believed while the reply is still held](waiting-caller-returned.md). A late agent reads the thread's own copy, and asks for the reply to be held after it has gone. Nothing then ends that request, so it passed for proof.

**Fix.** It counts only if the thread was still parked once the reply was held. The rest are `too-late`.

**Test.** `TestALateAgentDoesNotSayThatAWaitingCallerHadReturned` in e2e/sharing.

**Cost.** A late capture says `too-late` also of a caller that had really given up.
