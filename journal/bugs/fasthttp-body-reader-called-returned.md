# A fasthttp client that was reading a streamed body was shown as `returned`

- **Found by** a model tester of the connectors.
- **How it showed.** At a stop in the server, the stack said that the caller no longer waited.
- **Cause.** The call ended with its headers.
- **Fix.** It stays open until the body ends, as in net/http.
- **Cost.** One allocation for each streamed body.
- **Test.** `checkStreamedBody` in e2e/links.
