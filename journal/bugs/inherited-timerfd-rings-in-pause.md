# A daemon's timerfd rang in a pause

Open for Go programs, and under a slow clock.

Found by a model tester of the known bugs. A C service armed a watchdog of 4 s, and called `daemon`. It rang after 0.2 s of the service's clock.

**Cause.** The parent's exit left the timer to the kernel, which counts real time.

**Fix.** In a pause, the agent keeps putting off each timerfd that the kernel counts for a process that is not in Go, and sets it back before the thaw. Such a timer still runs early under a slow clock.

**Cost.** Each pause lists those processes' descriptors. If the agent dies in a pause, such a timer may be a second late.

**Test.** `TestAPostponedTimerKeepsItsTimeAndItsTicks` and `TestAnInheritedTimerfdStandsStillInAPause`.

**Left.** A Go program may keep a timerfd on real time on purpose, and the agent cannot tell that one from an inherited one. `TestATimerfdThatAGoProgramInheritsStandsStillInAPause` is an expected failure.
