# An agent that had stalled in a pause armed a cancelled timerfd

Found by a model tester of the fixes. The freezer had thawed the service, which then cancelled its timer.

**Cause.** The fix of [inherited-timerfd-rings-in-pause](inherited-timerfd-rings-in-pause.md) set timers back whether or not their processes had run.

**Fix.** A timer is set only while its process is frozen.

**Cost.** After such a stall, a timer that was not cancelled may be a second late.

**Test.** `TestATimerIsLeftAloneOnceItsProcessHasBeenThawed`.
