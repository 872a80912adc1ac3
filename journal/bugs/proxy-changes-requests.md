# `lull proxy` changed or refused requests

Found by a model tester, who sent the same bytes to a service and through the proxy.

| What happened | Cause |
|---|---|
| 191 of 8,000 failed gRPC calls ended as `Internal`, and not with their status | The proxy flushed headers that should have ended the stream. |
| 1,979 of 3,000 requests in a row got 503, and `lull send` failed meanwhile | Each had a window, which outlasts its request by 500 ms. A user could have 256. |
| An echo of 100,000 bytes over HTTP/1 returned 36,670 | Go's server discards the rest of an upload once the reply begins. |
| A service of only HTTP/2 could not be reached, except by gRPC | Other requests went on as HTTP/1. |
| A request's trailers, and bytes that followed an upgrade at once, were lost | `httputil.ReverseProxy` drops both. |
| An upload that its service refused got `100 Continue`, and a reply gained `Date` and `Content-Type` | Go's defaults |

**Fix.** `front/proxy/forward.go` undoes each change. A user's further windows share one.

**Tests.** `unchanged_test.go` in internal/front/proxy, and `TestNoRequestIsRefusedForItsUsersOtherWindows` in e2e/waiting.
