# Each pause failed a plain Go program's own timed `epoll_wait` with EINTR

Found by a model tester of what lull does inside a service.

**Cause.** A stop ends that call, and the kernel does not say how much of the timeout was left. To repeat it whole would make an event loop's timers late, so the freezer did not.

**Fix.** The detour in Go's `Syscall6` takes an `epoll_wait` that has a timeout. It looks for events without waiting, and waits in `ppoll`, which the kernel restarts with the time that was left.
The freezer shows such a thread at its caller, so that its stack can be read. The runtime's own poller uses `epoll_pwait`, and is not touched.

**Test.** `TestTimedEpollOfAPlainGoProgramOutlastsAPause` in `e2e/adopt`.

**Cost.** Three system calls in place of one for a wait that does sleep, and all the threads that wait on one set wake for an event. Not measured.

The other timed waits have [a detour of their own](plain-build-gets-eintr.md).
