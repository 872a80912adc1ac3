# A step out of a handler failed if its caller had given up

Found by a model tester of the fix for [slow-caller-untraced](slow-caller-untraced.md), which caused it.

**How it showed.** `stepout` said "it cannot go on in the caller: the call has returned", and the stop was lost.

**Cause.** That fix failed the step for any error of the caller's reading, and the reader gave its proof that nobody waits as an error.

**Fix.** The reader answers that there is no caller.

**Test.** `TestAStepEndsLocallyIfItsCallerHasGivenUp` in e2e/sharing.

**Cost.** None.
