# A signal in a pause did not end a sleep in C

Found by a model tester of the fixes. On a host with no Go member, a service ignored SIGTERM until its timeout.

**Cause.** The fix of [c-service-clock-stays-paused](c-service-clock-stays-paused.md) gave the call the result of a timeout, so the hook waited on.

**Fix.** The call is made again with no time left, and a handler that runs first still ends it with `EINTR`.

**Cost.** None.

**Test.** `TestASignalInAPauseEndsARousedSleep`.
