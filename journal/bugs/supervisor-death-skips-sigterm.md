# Services get SIGKILL at once when `lull up`'s inner process is killed

Found by a model tester of services and tools.

**How it showed.** They saved nothing.

**Cause.** Their parent-death signal was SIGKILL. With SIGTERM in its place the test still failed: their output was a pipe that only the supervisor read, so their first line killed them by SIGPIPE.

**Fix.** The signal is SIGTERM, and a service's end of its pipe is open for reading too. The guard sends SIGKILL after 5 s of the fleet's time.

**Test.** `TestUpLeavesNothingBehind/supervisor_killed` in e2e/frontend, which now wants the clean-up.

**Cost.** In that case a service may get SIGTERM twice, and a write blocks once 64 KiB are unread. If both processes of `lull up` are killed, a service that ignores SIGTERM lives on.
