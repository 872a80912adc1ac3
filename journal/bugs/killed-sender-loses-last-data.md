# A sender that ends with no `close` can lose its last data in a pause

Open. A member [clears a socket's timeout](pause-loses-closed-senders-last-data.md) at `close` and at its exit. A socket that ends by a signal, an exec, `dup2` or `close_range` keeps its `TCP_USER_TIMEOUT`.
If that runs out before lull has made room for the data or ended the pause, the kernel resets the connection.

**Cause.** No code of a killed process runs, and no hook sees the other calls. Those could get one, in Go's `Syscall6` and in the C library.

**Test.** `TestASenderThatEndsWithNoCloseClearsItsTimeout` in `e2e/adopt` is an expected failure.
