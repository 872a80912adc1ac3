# One user's step used up another's breakpoint

With 30 engineers on Fernhill, 12% of snapshots and records and 8 of 95 stops became captures, and their breakpoints then cleared themselves. Two more stops waited in the queue when a step ended their pause. Those were listed as plain stops, and `lull wait` never showed them.

**Cause.** A pass takes its number before the floor says whether it may stop the fleet. A thread cannot stay parked while the fleet runs for a step, since it may hold a lock.

**Fix.** Such a hit is marked `let_go`, with the reason, and does not count toward `--times`. So is a record that ends early for another user's stop. A breakpoint is not cleared while one of its hits is queued.
A queued stop that is dropped by `continue --force` or a lapse gets a note too, but does count: nobody wants the fleet stopped again just then.

**Considered.**

- Not numbering a pass while the fleet runs for a step. The process may have numbered it already, a host may hear of the step late, and queued stops are not covered.
- Refusing a step while others' stops are queued. With 30 users the queue is rarely empty.
- Stopping the fleet for the other user, and going on with the step afterward. Agents and readers end a step after a minute of real time.

**Left.** The request that came during the step is only captured, so a `--mine` request must be sent again. A snapshot [needs no pause](../snapshot-forks.md), and is taken all the same.

**Tests.** `TestAStepDoesNotUseUpAnotherUsersBreakpoint` and `TestAQueuedStopThatAStepLetsGoComesAgain` in e2e/holds.
