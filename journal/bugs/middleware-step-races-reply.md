# `step --libraries` behind `http.TimeoutHandler` sometimes lost its caller

Found by `TestStepsReturnFromAnyHandlerToItsCaller`, which failed once in four runs on crowded cores.

**How it showed.** The step ended with "the goroutine is ending", and not in the remote caller.

**Cause.** It went on through the middleware's own goroutine, past the line that lets the server reply. From there it raced the end of the request.

**Fix.** That goroutine's first function counts as a part of the server, so the step leaves for the caller as the handler returns, as it does with no
middleware.

**Test.** The same test, which now also fails at any stop in that function, and so at its first run without the fix.

**Cost.** `step --libraries` does not stop in the last lines of such a goroutine.
