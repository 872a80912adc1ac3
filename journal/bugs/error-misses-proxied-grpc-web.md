# `error` missed a gRPC-Web status that a proxy passed on in the body

**How it showed.** A reply of gRPC-Web has the HTTP status 200, and its trailers are the last frame of its body. If code other than connect-go wrote that frame, there was no hit.

**Cause.** No hook read a reply's body.

**Fix.** While errors are wanted, net/http's servers follow the frames of a body whose type is gRPC-Web, in base64 too. Any other reply costs one call for each write. It took about 110 lines, since the runtime can import no decoder.

**Left.** A reply that began before the breakpoint was set, one whose body or trailers are compressed, and fasthttp's.

**Test.** `TestReplies/unsent` in `e2e/links`, over HTTP/1.1 and HTTP/2.
