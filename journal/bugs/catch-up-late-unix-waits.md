# In a catch-up, waits and timers of `x/sys/unix` were 4% late

Found by a model tester of what lull does inside a service.

**How it showed.** In a `lull build`, `unix.Poll`, `unix.Nanosleep` and a timerfd of 10 s each ended 400 ms late by the program's own clock.

**Cause.** As in [catch-up-late-timers](catch-up-late-timers.md), the kernel was given all the time that was left, and counted it as real time.

**Fix.** A wait of 26 ms or more asks for 25/26 of what is left. It already read the clock afterwards, and waited again.

**Test.** `TestSystemCallsWakeInTimeForAFastClock` in e2e/adopt.

**Cost.** Such a wait wakes once more for each factor of 26; not measured. A shorter one can be up to 1 ms late.
