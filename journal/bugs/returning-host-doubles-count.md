# A forgotten host returned with hits that others had made up for

Fixed by [counts-in-the-log](../counts-in-the-log.md). A host can no longer decide a hit of a limited count by itself, so the passes that it brings back are counted as new ones. The closing of its counter is committed. The hits that a lone host numbered under `% N` after that are listed as not counted.

**Tests.** TestAForgottenHostBringsBackNoHitThatWasReplaced and TestAHostThatIsForgottenAfterARestartBringsBackNoHitThatWasReplaced in e2e/sharing, and TestACountGoesOnWithoutTheShareOfAHostThatHasLeft in coordinator/counts.

The rest of this file describes the design before that.

Found by a model tester of the core. A host lost power with three hits that only its disk had, and was forgotten. Another's passes took their places. When it returned, `--times 3` listed 6.

**Cause.** Hits that already had their verdicts entered the coordinator's log unchecked.

**Fix.** When a host leaves, its counters of limited counts are closed. A hit that such a counter brings later is listed only while the breakpoint has a place left.

**Left.** That needs proof that nobody has seen the hit, so the coordinator must have heard from the host since it started. Otherwise it is listed, as it is for a count with no end, such as `% 10`.
Dropping those was rejected: after an old disk they may be hits that were confirmed.

TestAHostThatIsForgottenAfterARestartBringsBackNoHitThatWasReplaced is an expected failure. The coordinator cannot tell that case from one with an old disk, so it must either list a hit too many or risk dropping one that was shown.

**Tried.** Closing the counters of every host that has left, heard or not, made that test pass. It then dropped a hit that had been shown, in 2 of 2 runs of TestAForgottenHostBringsBackAHitThatAnOldDatabaseLacks, and was undone.
Only the agent could tell the two apart, by noting on its disk which hits it has offered. That needs a new protocol, and has not been built.
