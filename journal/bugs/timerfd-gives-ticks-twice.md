# A blocking timerfd in a program from `lull build` gave ticks twice

Found by a model tester of the known bugs. A reader that was a tick behind soon had ten too many.

**Cause.** The hook left the old count in place, since it could not tell whether a filter forbids `preadv2`.

**Fix.** The agent tells the program where its forbidden calls are listed. Before Linux 6.10 the race remains, as it does in C.

**Cost.** One more system call for a tick that finds the last unread. It needs a new build.

**Test.** `TestABlockingTimerfdOfALullBuildGivesNoTickTwice`.
