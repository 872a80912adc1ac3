# `error` fired for a fasthttp request that was answered 200

- **Found by** a model tester of the connectors.
- **How it showed.** Middleware replaced an inner handler's 503 by a cached answer, or by a 500. The hit had 503 both times.
- **Cause.** The hook in `ctx.Error` reported at once, though fasthttp sends nothing until the handler returns.
- **Fix.** `lull build` marks each call in the program's own code after which its function may set a status, or pass the request on. Below such a call, or a dependency's middleware, the failure is reported as the handler returns. Always waiting would be simpler, but would lose the failing code's frames everywhere.
  A model tester found that it still fired if a closure, or a pointer to the response, set either status. A function that makes such a closure or pointer, or gets one from a call, now has all its calls marked.
- **Cost.** In those places `up` no longer reaches the code that called `ctx.Error`. A marked function has a deferred call, and one more call at each such statement. Not measured.
- **Test.** `checkReplacedStatus` and `checkIndirectlyReplacedStatus` in e2e/links.
