# Hits are dropped if a host loses its disk while `/dev/shm` is full

Found by a model tester of disk and network faults. This is what is left of [full-shm-drops-waiting-hits](full-shm-drops-waiting-hits.md).

**Cause.** Neither the disk nor the run folder has the orders. The next agent reads the rings before it has joined, and takes hits of unknown breakpoints for another fleet's.

**Tried.** Repeating the write helps only once there is room. A fix must leave such hits in their rings until the agent has joined, and yet release their threads.

**Test.** `TestOrdersReachTheRunFolderOnceItHasRoom` in internal/agent/orders expects the failure.
