# `error` misses a gRPC-Web status that a proxy passes on in the body

Open. A reply of gRPC-Web has the HTTP status 200, and its trailers are the last frame of its body. If code other than connect-go writes that frame, there is no hit.
A status in the header, as a call that fails at once has, is seen. So is the failure in the service behind the proxy, if that is a member.

**Cause.** No hook reads a reply's body. It would have to follow the frames through every write, in base64 too.

**Test.** `TestReplies/unsent` in `e2e/links` is an expected failure.
