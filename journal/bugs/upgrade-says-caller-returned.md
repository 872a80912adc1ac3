# A capture before an upgrade said that a waiting caller had returned

Found by a model tester of public reports, with WebSockets.

**Cause.** A reply waits while a capture reads its callers. It did so only in `chunkWriter.Write`, which a hijacked connection does not use. Nor does the flush of a reply with no body.

**Fix.** `Hijack` and that flush wait too.

**Test.** `TestReplies/early` in `e2e/links`.
