# Under `http.TimeoutHandler`, a failure had no message

- **Found by** a model tester of the connectors.
- **How it showed.** A condition on `message` missed every such failure.
- **Cause.** The text stayed with the goroutine that ran the handler, and the server's goroutine reports the failure.
- **Fix.** `http.Error` hands it over.
- **Cost.** None.
- **Test.** `checkFailures` in e2e/links.
