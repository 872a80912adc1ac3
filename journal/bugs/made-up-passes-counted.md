# Passes that replaced lost hits are added to the count after a lost database

Fixed by [counts-in-the-log](../counts-in-the-log.md). No pass is made up for, and the book is never rebuilt: it is in the replicated log.

**Tests.** TestALostPassIsNotCountedAfterALostDatabase in e2e/sharing.

The rest of this file describes the design before that.

Found by a model tester of hit counts.

**How it shows.** A capture has `--hit-count '<= 200'`. Ten hits go with an agent's disk, and later passes take their places. When the coordinator then loses its database, the count jumps
from 60 to 70 with no pass between. In 5 of 12 runs on crowded cores the breakpoint also ended with 190 hits, and none skipped.

**Cause.** `makeUp` in internal/hitcount advances a host's `Through` but not the `Total`, and only the book knows that. A rebuilt book sums each counter's `Decided`, which includes those passes.
From reading the code, the host also reports its loss again, so the hits are mostly owed twice and the two errors cancel, depending on the order of the hosts' reports.
