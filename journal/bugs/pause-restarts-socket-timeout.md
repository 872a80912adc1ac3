# A pause starts a blocking socket's timeout afresh

Open.

Known from docs/clock.md. A read with an `SO_RCVTIMEO` of 3.2 s, paused after 1 s, ended after 4.2 s of fleet time. Go's own deadlines do not use that option.

**Cause.** A stop ends the call with `EINTR`, and the kernel does not say how much time was left. The freezer repeats the call whole.

**Why it stays.** No fix has been built. The method of [plain-build-gets-eintr](plain-build-gets-eintr.md) would add a system call to every read and write, to note when each began.
Nor can the rest be passed to the call: the timeout belongs to the socket, which other threads may be using.

**Test.** `TestAPauseDoesNotRestartASocketsTimeout` in e2e/adopt, as an expected failure.
