# A pause starts a blocking socket's timeout afresh

Open.

Known from docs/clock.md. A read with an `SO_RCVTIMEO` of 3.2 s, paused after 1 s, ended after 4.2 s of fleet time. Go's own deadlines do not use that option.

**Cause.** A stop ends the call with `EINTR`, and the kernel does not say how much time was left. The freezer repeats the call whole.

**Tried.** The scheduler's `se.exec_start` says when a blocked thread last ran, which would date the call at no cost to the service. In a trial its clock was 47 to 48 s behind the monotonic one, by a different amount on each of three cores,
and drifted by up to 15 ms in 20 s. A stop overwrites it, so it would have to be read for every thread before each freeze. An error there would end a timeout early, which is worse.

**Why it stays.** The method of [plain-build-gets-eintr](plain-build-gets-eintr.md) would add a system call to every read and write, to note when each began.
Nor can the rest be passed to the call: the timeout belongs to the socket, which other threads may be using.

**Test.** `TestAPauseDoesNotRestartASocketsTimeout` in e2e/adopt, as an expected failure.

**A proof that failed.** The claim was that the timeout is late and never early, so that it harms nothing. By reading, neither half holds. The kernel counts it in real time, and lull never changes it, so while the fleet's clock runs slowly it is early in fleet time.
And each pause starts it afresh, so with snapshots more frequent than the timeout it never comes. A loop that sends its heartbeats when such a read times out would then send none.
