# A daemon's timerfd rang in a pause

Open for Go programs, and under a slow clock.

Found by a model tester of the known bugs. A C service armed a watchdog of 4 s, and called `daemon`. It rang after 0.2 s of the service's clock.

**Cause.** The parent's exit left the timer to the kernel, which counts real time.

**Fix.** In a pause, the agent keeps putting off each timerfd that the kernel counts for a process that is not in Go, and sets it back before the thaw. Such a timer still runs early under a slow clock.

**Cost.** Each pause lists those processes' descriptors. If the agent dies in a pause, such a timer may be a second late.

**Test.** `TestAPostponedTimerKeepsItsTimeAndItsTicks` and `TestAnInheritedTimerfdStandsStillInAPause`.

**Left.** A Go program may keep a timerfd on real time on purpose, and the agent cannot tell that one from an inherited one. `TestATimerfdThatAGoProgramInheritsStandsStillInAPause` is an expected failure.

**Tried and undone.** The agent put off Go programs' timerfds too. This bug's test then passed, and so did the other tests of timerfds in e2e/adopt.
But that also puts off a timerfd that [the manual](../../docs/clock.md) says is on real time, and a slow clock is not covered. Noting the inherited ones at the exec has not been tried.
