# A timerfd stops if the process that armed it is killed

Open.

Known from docs/clock.md. A child set a timer of 1 s and was killed. Its parent, which shared the descriptor, saw no expiry in 4 s.

**Cause.** A thread of the arming process counts the timer in fleet time. A process that exits hands it back to the kernel, but one that is killed cannot.

**Why it stays.** No fix has been tried. The agent would have to hold such timers.

**Test.** `TestATimerfdOutlivesTheProcessThatArmedIt` in e2e/adopt, as an expected failure.
