# After `/dev/shm` was full for a moment, an agent with an empty disk dropped all waiting hits

Found by a model tester of disk and network faults. One hit of ten was listed, with no note.

**Cause.** The run folder's copy of the orders is removed when its write fails, and was written again only at the next change. The next agent took the hits for another fleet's.

**Fix.** That write is repeated every 250 ms until it succeeds.

[The two faults at once](full-shm-and-lost-disk-drop-hits.md) needed a fix of their own.

**Test.** `TestOrdersReachTheRunFolderOnceItHasRoom` in internal/agent/orders.
