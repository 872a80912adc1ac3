# `error` missed a gRPC failure that net/http served

Found by a model tester of public reports. A connect-go handler failed a call of gRPC, gRPC-Web or a Connect stream, and there was no hit.

**Cause.** Those replies have the HTTP status 200. A gRPC status was reported only in grpc-go's transport.

**Fix.** To read `Grpc-Status` is not enough, since gRPC-Web and Connect's streams put the status in the body. So connect-go has hooks where it encodes an error. Any other handler of net/http, such as a reverse proxy, has its header and trailers read as it returns.
A request fails once, whichever of these sees it first. Under grpc-go's `ServeHTTP` only the inner handler's failure counts.

A unary call in Connect's own protocol now fires at any error too. Its `code` stays the HTTP status, so that conditions such as `code == 500` keep their meaning.

**Test.** `TestReplies/rpc` in `e2e/links`.

**Left.** A status that other code than connect-go writes into a body, as a proxy of gRPC-Web does, [is not seen](error-misses-proxied-grpc-web.md).
