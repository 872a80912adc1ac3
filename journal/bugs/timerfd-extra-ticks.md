# A timerfd gave some expirations twice

Found by a model tester of what lull does inside a service: a reader that was about one tick behind got up to 61 too many in 15,000, with no pause.

**Cause.** The kernel can only set a timerfd's count, not add to it. lull's thread asked whether the last count was unread, and then set the sum. A read between the two got the old count, and then got it again.

**Fix.** The thread reads the old count itself before it sets the sum, so only one of them can have it. The C library's hook uses `preadv2` with `RWF_NOWAIT`. A program from `lull build` had the same race, and uses `read` if the descriptor does not block.

**Test.** `TestTimerfdGivesNoTickTwice` in `internal/inject/libcwait`, and `TestTimerfdOfALullBuildGivesNoTickTwice` in `e2e/adopt`.

**Cost.** Up to three more system calls for a tick that finds the last one unread. For that microsecond a reader that does not block may get `EAGAIN`, though a poll has just said that there is a count.

**Left.** The race remains before Linux 6.10 in C, and for a blocking timerfd in a program from `lull build`, whose added code does not know whether the seccomp filters allow that call.
