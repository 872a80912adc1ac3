# `error` fires for a connect-go error that middleware replaces

Open. It is what [error-fires-for-unsent-reply](error-fires-for-unsent-reply.md) left.

**How it shows.** Middleware passes the real request to a connect-go handler with a buffer in place of the response, and answers 200 from a stale copy. The handler's error is a hit.

**Cause.** The hook is where connect-go encodes the error. It cannot see where the writer that it was given leads.

**To try.** Keep a unary call's error as the request's complaint, and report it only when the server's own response gets that status. The stop would then lack connect-go's frames if a buffer is sent later.

**Test.** `TestReplies/unsent` in `e2e/links` has it as an expected failure.
