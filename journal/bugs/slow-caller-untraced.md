# A time-out was taken for "there is no caller"

Found by a model tester, with a caller of 300,000 goroutines.

**How it showed.** The stack ended in `untraced`, and `next` at the handler's end succeeded inside net/http.

**Cause.** Every failed reading was mapped to `untraced`, and a step took any error of the caller's host for the lack of a caller.

**Fix.** A failed reading is `not-read`, unless the process has no build that could be read. Such a step fails, and names the caller. The reading is
still slow, since it visits every goroutine.

**Test.** `TestAStepToASilentCallerDoesNotEndElsewhere` in e2e/sharing.

**Cost.** None.
