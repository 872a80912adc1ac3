# `error` fired for errors that no client got, or with another's text

Found by a model tester, who compared the hits of 80 requests with what their clients got.

| What happened | Cause | Fix |
|---|---|---|
| A handler called a connect-go handler in its own process, and answered 200 in spite of its error. That was a hit, and a later 502 was none. | Any error on a handler's goroutine was its request's. | A request with no `RequestURI` and no `RemoteAddr` is the program's own, and its errors do not count. |
| A gRPC handler's send on another call's stream failed. The sender's good reply was a hit, and the failed call was none. | The status was credited to the goroutine that wrote it. | It is the stream's. |
| A goroutine's failed send ended its stream, and the handler returned nil. There was no hit. | Only a handler's status counted. | Any goroutine's counts while the stream is open. |
| A 500 after `Hijack` was a hit. | net/http drops it after the hook. | The hook asks too. |
| Under fasthttp's `CompressHandler`, `message` was gzip's bytes. | It was the body as sent. | An encoded body is not used. |
| A 503 had the text of an earlier 500 that was never sent. | The text was kept for any status. | Once written, it goes only with its own. A wrapper that changes the status meanwhile keeps it. |

**Not chosen.** connect-go's errors could be held back until the real response is flushed. But a stream whose handler makes a failing call in its own process flushes too, so that needs the same test of the request.

**Test.** `TestReplies/unsent` in `e2e/links`.

**Left.** A connect-go handler's error [is a hit](error-fires-for-buffered-connect-error.md) even if middleware has given it a buffer, and then sends something else.
