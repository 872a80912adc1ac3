# A POSIX timer reported no overruns

Open for `si_overrun`, and for signals that are shared or go to one thread.

Found by a model tester of the known bugs. A C program counted 20 of 200 ticks, with no pause.

**Cause.** The hook fires the kernel's timer once for each expiration, so the kernel counts none.

**Fix.** The hook counts the expirations that come while the signal is pending, and answers `timer_getoverrun`. It cannot do so for a signal that goes to one thread or that timers share, nor fill in `si_overrun`.

**Cost.** One more system call for each expiration.

**Test.** `TestAPOSIXTimerCountsItsOverruns`.

**Left.** The kernel fills in a timer's signal by itself, and each firing clears its count. `TestATimersSignalCountsItsOverruns` is an expected failure.

**Tried,** in a C program without lull. Sending the signal with `rt_sigqueueinfo` lets its sender choose `si_overrun`. But the kernel keeps the first of a pending SIGALRM, so 20 expirations still gave 0.
Taking the pending one back before each sending gave 19. That would also take a SIGALRM that another sender had left, so it was not put in the hook.
