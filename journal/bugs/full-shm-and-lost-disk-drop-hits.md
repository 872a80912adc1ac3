# Hits were dropped if a host lost its disk while `/dev/shm` was full

Found by a model tester of disk and network faults. This is what was left of [full-shm-drops-waiting-hits](full-shm-drops-waiting-hits.md).

**Cause.** Neither the disk nor the run folder had the orders. The next agent read the rings before it had joined, took their hits for another fleet's, and disarmed its members.

**Fix.** A failed write renames the run folder's last copy, and gives it the time of the orders that it lacks. Neither takes room. An agent whose disk is older than that leaves the rings and the traps alone until it has joined.

A model tester found that the renamed copy kept the room that the next write needed. New orders are now written over it, if they fit its pages.

**Cost.** Until it has joined, its members fare as with no agent, so most of their hits are unread. If the coordinator is away too, a member that starts meanwhile lacks the later breakpoints.

**Test.** `TestHitsOutliveADiskThatIsLostWhileTheRunFolderIsFull` in e2e/sharing, and `TestAnAgentKnowsWhetherItsDiskHasWhatTheRunFolderRefused` and `TestOrdersTakeTheRoomOfTheLastOnes` in internal/agent/orders.
