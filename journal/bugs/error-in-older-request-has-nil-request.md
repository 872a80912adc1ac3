# At `error`, a request that was older than the breakpoint had no `request`

- **Found by** a model tester of the connectors.
- **How it showed.** `request == nil` was true, with no mark.
- **Cause.** It was kept only if errors were wanted as it began.
- **Fix.** It is always kept.
- **Cost.** One store for each request, and a closure for each unary gRPC call.
- **Test.** `checkOlderRequest` in e2e/links.
