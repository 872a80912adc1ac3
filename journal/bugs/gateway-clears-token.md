# A gateway that clears `tracestate` ends a stack, and its tag

- **Found by** a model reviewer of the hooks' assumptions.
- **How it shows.** A call with a `traceparent` crosses a gateway that passes headers on, but takes `tracestate` out. The handler behind it has no token, so `--mine` misses it. A gateway that forwards `tracestate` keeps the tag.
- **Cause.** Such a call has its token only in `tracestate`.
- **Considered.** A `Lull` header as well would pass. But the two take at least 94 bytes in HTTP/1.1, and a call may have 63.
  That header alone would lose the tag in every service of another language, which passes on only its trace. A caller cannot tell which kind it calls.
- **Test.** The way `clearing-gateway` of testdata/links/senders was expected to fail. `gateway` shows that the same call keeps its tag otherwise.

## How it ended

It is [a limit](../../docs/limits.md#whose-work-it-is). A gateway may remove any header, so no place for the token is safe, and two places pass a call's 63 bytes. The test now pins that such a call has no tag.
