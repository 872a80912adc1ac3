# The location `error` missed fasthttp's timeouts, and raced with the late handler

- **Found by** a model tester of the connectors.
- **How it showed.** Five answers of 504 gave no pass. A build with `-race` reported a race in the hook.
- **Cause.** The hook read the handler's response, though the server sends another after a timeout.
- **Fix.** It reads the one that is sent.
- **Cost.** None.
- **Test.** `checkFailures` in e2e/links.
