# A pause starts a blocking socket's timeout afresh

Open for the first pause that meets a call.

Known from docs/clock.md. A read with an `SO_RCVTIMEO` of 3.2 s, paused after 1 s, ended after 4.2 s of fleet time. Go's own deadlines do not use that option.

**Cause.** A stop ends the call with `EINTR`, and the kernel does not say how much time was left. The freezer repeats the call whole.

**Fix.** With pauses more frequent than the timeout, it never came, so a loop that sends its heartbeats at such timeouts sent none. The thread now waits in `ppoll`, which keeps what is left through later pauses, and repeats its call once the socket is ready.
`connect` and `splice` are still repeated whole, and so is any call under a seccomp filter that forbids `ppoll`.

**Cost.** Each pause reads the timeout of each such socket. The wait is in code with no unwinding tables, so a C++ thread that is cancelled just then may skip its destructors.

**Tried.** The scheduler's `se.exec_start` says when a blocked thread last ran, which would date the call at no cost to the service. In a trial its clock was 47 to 48 s behind the monotonic one, by a different amount on each of three cores,
and drifted by up to 15 ms in 20 s. A stop overwrites it, so it would have to be read for every thread before each freeze. An error there would end a timeout early, which is worse.

**Why it stays.** The method of [plain-build-gets-eintr](plain-build-gets-eintr.md) would add a system call to every read and write, to note when each began.
Nor can the rest be passed to the call: the timeout belongs to the socket, which other threads may be using.

The kernel also counts the timeout in real time, so it is early under a slow clock.

**Tests.** `TestASocketTimesOutThoughPausesKeepComing` in e2e/adopt. `TestAPauseDoesNotRestartASocketsTimeout` is an expected failure.
