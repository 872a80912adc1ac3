# A message on a shared HTTP stream was credited to the request that opened it

Found by a model tester of public reports. Ann's request opened a connect-go stream, and Bob's sent on it. At Bob's message the stack had Ann's handler as proven.

**Cause.** Only grpc-go's hooks noted who sends on a stream. To net/http, such a stream is a request's body.

| Option | Why not |
|---|---|
| Hook connect-go's `Send` | Any program can share a body through an `io.Pipe`. |
| See whether the body is a pipe | Tracers and net/http itself wrap bodies. |
| Leave every call unproven while a body of unknown length is being sent | Each proxy and chunked upload would lose its proof. |

**Fix.** The transport's goroutine carries the call while it reads a body of unknown length. An `io.Pipe` that it reads, under any wrappers, tells it the writer. Another request's writer marks the stream as shared, and the stack ends in `untraced`.
A writer that runs no handler, or a wait on a channel or a `sync.Cond`, leaves the call unproven. That does not hold while the handler itself waits for the reply's header, as in a multipart upload, since it is then the caller in any case.

**Test.** `TestReplies/streams` in `e2e/links`, over HTTP/1.1 and HTTP/2.

**Cost.** About 190 lines. A receive, a `select` and a `Cond.Wait` test one more word of their goroutine. A call with such a body no longer names its caller's caller, as for a gRPC stream.

**Later.** A body that polled a shared buffer never waited in one of those ways, so [the hooks on waits were replaced](polled-body-names-opener.md).
