# A pause starts a blocking socket's timeout afresh

Open.

Known from docs/clock.md. A read with an `SO_RCVTIMEO` of 3.2 s, paused after 1 s, ended after 4.2 s of fleet time. Go's own deadlines do not use that option.

**Cause.** A stop ends the call with `EINTR`, and the kernel does not say how much time was left. The freezer repeats the call whole.

With pauses more frequent than the timeout, it never comes, so a loop that sends its heartbeats at such timeouts sends none.

**Tried and undone.** The thread was sent to wait in `ppoll`, which keeps what is left through later pauses. The timeout then came, but a model tester found worse harms from a single pause.
A C++ thread that was cancelled there ran no destructors, and kept its mutex. And readiness is not the call's own condition: a write to a slow Unix reader and a read under `SO_RCVLOWAT` failed where they
succeed with no pause, and `shutdown` no longer ended a blocked write.

**Tried.** The scheduler's `se.exec_start` says when a blocked thread last ran, which would date the call at no cost to the service. In a trial its clock was 47 to 48 s behind the monotonic one, by a different amount on each of three cores,
and drifted by up to 15 ms in 20 s. A stop overwrites it, so it would have to be read for every thread before each freeze. An error there would end a timeout early, which is worse.

**Why it stays.** The method of [plain-build-gets-eintr](plain-build-gets-eintr.md) would add a system call to every read and write, to note when each began.
Nor can the rest be passed to the call: the timeout belongs to the socket, which other threads may be using.

The kernel also counts the timeout in real time, so it is early under a slow clock.

**Tests.** `TestAPauseDoesNotRestartASocketsTimeout` and `TestASocketTimesOutThoughPausesKeepComing` in e2e/adopt are expected failures.
