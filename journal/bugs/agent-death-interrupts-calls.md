# Blocked calls failed with EINTR if the agent died in a pause

Found by a model tester of what lull does inside a service, with an `epoll_wait` that had no timeout and a read under `SO_RCVTIMEO`.

**Cause.** A ptrace stop ends such calls. The freezer sent each thread back into its call as it let the thread go, which a dead agent never does.

**Fix.** It does so as soon as the thread has stopped. That also covers the transfers that a stop cuts short.

**Test.** `TestTracersDeathDoesNotEndABlockedCall` in `internal/inject/freeze`.

**Cost.** One read of registers for each thread moves from the thaw to the stop, after the thread stands. Not measured. An agent that dies between a thread's stop and that read still leaves the EINTR.
