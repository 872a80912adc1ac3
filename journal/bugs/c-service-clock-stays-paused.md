# A sleeping C service's clock stayed paused

Found by a model tester of the clock and the roster of hosts. Its agent, watchdog and freezer were killed in a pause. Its lease expired.

**Cause.** Such a hold ends when a process reads the clock, and only a Go process was made to.

**Fix.** On a host with no Go member, each member's timed wait in the C library has its slice ended in the pause. It then reads the clock as soon as it runs, and every 10 ms while that stands.

**Cost.** One more call to the freezer for each member of such a host.

**Test.** `TestARousedSleeperEndsAPinnedHold`.
