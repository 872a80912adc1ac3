# A body that spins on a shared buffer is credited to the request that opened it

Open for a body that neither sleeps nor yields. Ann's request makes a call whose body polls a buffer, and Bob's request adds to that. At Bob's bytes the stack has Ann's handler as proven.

**Cause.** A stream [loses its proof](shared-connect-stream-names-opener.md) when its body waits for some other goroutine. Polling was not such a wait.

**Fix.** `time.Sleep` and `runtime.Gosched` now are. A body that limits its own rate by sleeping is then unproven too, unless the handler itself waits for the call.

**Left.** A body that only spins, or reads a file or a socket that others write, looks like one that makes its own bytes.

**Test.** `TestReplies/streams` in `e2e/links`, in which the spinning body is an expected failure.
