# A batch that was flushed through a decorator got the flusher's tag

- **Found by** a model tester of the fix for [lost tags](indirect-code-loses-tag.md), which brought it.
- **How it showed.** A worker sent a colleague's waiting message through a decorator, during a user's job. Her `--mine` fired on it.
- **Cause.** A decorator that seemed to send only its argument had its caller's context. But the argument may be another request's, and a helper may replace its data.
- **Fix.** That is undone: no context passes through a decorator or a function value.
- **Cost.** A worker's own message loses its tag there again.
- **Test.** The way `decorated-batch` of `TestARequestsOwnMessagesHaveItsTagHoweverTheyAreSent`.
