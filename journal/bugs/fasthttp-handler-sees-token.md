# A fasthttp handler saw the token among its raw headers

- **Found by** a model tester of the connectors.
- **How it showed.** `VisitAllInOrder` listed `Lull`.
- **Cause.** The token was cut only from the parsed headers.
- **Fix.** It is cut from the raw ones too.
- **Cost.** None.
- **Test.** `TestAProgramSendsStoresAndSeesWhatItWouldWithoutHooks` in internal/weave, with `callFastHTTP` of testdata/links/alike.
