# `clear` does not name a host that the coordinator has not heard from since it started

Open.

Found while fixing [condition-skips-host](condition-skips-host.md). That host's members stay armed until its agent returns, and `clear` says nothing of them.

**Cause.** `clear` names the members that are still armed, and a restarted coordinator knows none of such a host's.

**Why it stays.** No fix has been tried.

**Test.** `TestClearNamesAHostThatHasNotCalledSinceARestart` in e2e/sharing, as an expected failure.
