# A step off the end of a handler behind `http.TimeoutHandler` lost its request

Found by a model tester of the clients.

- **How it showed.** `next`, `step` and `stepout` went on through net/http to the end of the goroutine, where only `continue` works, though the stack showed the client.
- **Cause.** Only the server's own goroutine could lead to the remote caller. The middleware runs the handler on another, and waits in a `select` with none of the program's code on its stack, so there was no waiter to go to either.
- **Fix.** As a step begins, it notes whether a library has handed the request to this goroutine. That needs a library's function at its root, none of the program's code on the server's goroutine, and proof of the request: the hooks, a context, or a root that is written in a function which the server's goroutine is still in and that takes no jobs from a channel. Such a goroutine leaves as the server's does.
- **Wrong guesses.** The hooks and the contexts alone were not enough. On the middleware's last lines both are gone, which `step --libraries` showed.
- **Test.** `TestStepsReturnFromAnyHandlerToItsCaller/timed-page` and `timed-missing` in e2e/stepping. No test has a library's gRPC interceptor of this kind.
- **Cost.** A step on a library's goroutine reads its contexts and one more stack. Not measured.
