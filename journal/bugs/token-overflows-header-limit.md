# A token took a call past its server's limit on headers

- **Found by** a model tester of the connectors.
- **How it showed.** With nothing armed, a call within 49 bytes of fasthttp's 4,096 got 431.
- **Cause.** The server's limit came before its hooks took the token out.
- **Fix.** A fasthttp server with hooks has room for the token, and applies its limit to the rest. HTTP/2 and gRPC clients add no token that would pass the limit which their server has announced.
- **Cost.** Those calls end in `untraced`. An HTTP/1.1 server without hooks announces no limit, and [still counts the token](followed-token-meets-unknown-limit.md).
- **Test.** `TestAProgramSendsStoresAndSeesWhatItWouldWithoutHooks` in internal/weave, with `showLargest` of testdata/links/alike.
