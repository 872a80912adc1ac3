# A pause failed some timed waits of a plain Go build with EINTR

Found while fixing [pause-interrupts-epoll](pause-interrupts-epoll.md). It showed with `epoll_pwait`, `semtimedop`, `sigtimedwait` and `io_getevents`.

**Cause.** A stop ends these calls, and to repeat them whole would make them late. A plain build had a detour only for `epoll_wait`.

**Fix.** The detour in Go's `Syscall6` takes these too, with `epoll_pwait2` and `io_pgetevents`, and notes on the stack when the wait began. The freezer works out what is left, and the detour waits again for that.
It reads real time by a system call, since the vDSO may need more stack than a goroutine has. Calls on the system stack, such as the runtime's poller, pass as they are.

**Test.** `TestAPauseEndsNoTimedWaitOfAPlainGoProgram` in `e2e/adopt`.

**Cost.** One more system call for each such wait, and six comparisons for any other call. Not measured.

**Left.** Between pauses these waits count real time, like a plain build's other calls, so they end early while the clock is slow.
