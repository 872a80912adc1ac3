# A timerfd stops if the process that armed it is killed

Open.

Known from docs/clock.md. A child set a timer of 1 s and was killed. Its parent, which shared the descriptor, saw no expiry in 4 s.

**Cause.** A thread of the arming process counts the timer in fleet time. A process that exits hands it back to the kernel, but one that is killed cannot.

**Tried and undone.** The thread kept the kernel's timer armed as a reserve, 2 s after the deadline. This bug's test passed, but `TestWaitsTakeFleetTime` failed: setting a timerfd clears the expirations that have not been read.
The reserve would also fire in a longer pause, when the thread that puts it off is frozen.

**Tried and undone, again.** A process that arms a timerfd which another has created left it to the kernel, and so to [the agent in a pause](inherited-timerfd-rings-in-pause.md). This bug's test and the hook's own passed.
But every such timer would then ring early under a slow clock, with nobody killed, and a creator that is killed would still stop its timer.

**Why it stays.** The agent would have to hold
a copy of each such descriptor, and count for it. That copy would keep the timer in its owner's epoll sets after a close.

**Test.** `TestATimerfdOutlivesTheProcessThatArmedIt` in e2e/adopt, as an expected failure.
