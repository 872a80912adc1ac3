# A tag did not cross fasthttp's `GetTimeout` or `TimeoutHandler`

- **Found by** a model tester of the connectors.
- **How it showed.** `--mine` in the callee got no hit, and `stepout` from such a handler never reached its caller.
- **Cause.** Both run their work on a goroutine of their own, which nothing proved to be the request's.
- **Fix.** That goroutine acts for the request, as under `http.TimeoutHandler`.
- **Cost.** None.
- **Test.** `checkReach` in e2e/links.
