# `clear` did not name a host that the coordinator had not heard from since it started

Found while fixing [condition-skips-host](condition-skips-host.md). That host's members stay armed until its agent returns, and `clear` said nothing of them.

**Cause.** `clear` named the members that were still armed, and a restarted coordinator knows none of such a host's.

**Fix.** It names those hosts too.

**Test.** TestClearNamesAHostThatHasNotCalledSinceARestart in e2e/sharing.
