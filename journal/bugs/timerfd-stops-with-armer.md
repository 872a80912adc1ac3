# A timerfd stops if the process that armed it is killed

Open.

Known from docs/clock.md. A child set a timer of 1 s and was killed. Its parent, which shared the descriptor, saw no expiry in 4 s.

**Cause.** A thread of the arming process counts the timer in fleet time. A process that exits hands it back to the kernel, but one that is killed cannot.

**Tried and undone.** The thread kept the kernel's timer armed as a reserve, 2 s after the deadline. This bug's test passed, but `TestWaitsTakeFleetTime` failed: setting a timerfd clears the expirations that have not been read.
The reserve would also fire in a longer pause, when the thread that puts it off is frozen.

**Why it stays.** The agent would have to hold
a copy of each such descriptor, and count for it. That copy would keep the timer in its owner's epoll sets after a close.

**Test.** `TestATimerfdOutlivesTheProcessThatArmedIt` in e2e/adopt, as an expected failure.
