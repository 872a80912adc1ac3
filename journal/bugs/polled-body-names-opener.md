# A body that spun on a shared buffer was credited to the request that opened it

**How it showed.** Ann's request made a call whose body polled a buffer, and Bob's request added to that. At Bob's bytes the stack had Ann's handler as proven.

**Cause.** A stream [lost its proof](shared-connect-stream-names-opener.md) only when its body was seen to wait for some other goroutine. That was a list of ways to wait: channels and `sync.Cond`, and later `time.Sleep` and `runtime.Gosched`.
A body that spins, or reads a file or a socket that others write, was on no such list.

**Fix.** The rule is turned round. Bytes keep the proof only if a hook has seen their source: an `io.Pipe`, which names its writer, or the body of another HTTP message. The five hooks in the runtime's waits are deleted.

**Cost.** A call whose body has no known length and any other source is "started by" its request, unless the handler itself waits for the reply's header. That includes a file that a helper goroutine uploads, and a pipe behind a buffer.

**Test.** `TestReplies/streams` in `e2e/links`.
