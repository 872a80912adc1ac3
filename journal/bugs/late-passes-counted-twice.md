# After a lost database, passes that are reported late are counted twice

Fixed by [counts-in-the-log](../counts-in-the-log.md). Each counter's position is in the replicated log, and a closed counter's stays there. No pass enters the total without a name.

**Tests.** TestPassesThatAreReportedLateAreCountedOnce in e2e/sharing.

The rest of this file describes the design before that.

Found by a model tester of the latest fixes.

**How it shows.** The database is lost, and a host is late, is forgotten and then returns: the count was 190 for 140 passes.
Or a host has left with 20 passes, the coordinator loses its disk and runs under a new key, and the old key is put back: the count jumped from 120 to 140, and `--hit-count 200` fired on pass 180. Nothing says so.

**Cause.** From reading the code, the rebuilt book in internal/hitcount lacks a counter, but gets its passes without a name through `Reached`, and they become part of the `Total`.
When that counter is named later, `Note` or `Recall` adds them again.
