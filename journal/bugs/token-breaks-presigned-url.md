# A call with a presigned URL was refused

- **Found by** a model tester of the connectors.
- **How it showed.** With nothing armed, a server answered 403 to a URL whose `X-Amz-SignedHeaders` listed `tracestate`.
- **Cause.** The hooks looked for the list of signed headers only in headers.
- **Fix.** A call whose query mentions `tracestate` has its token in the header `Lull`.
- **Cost.** Such a call does not cross a service in another language.
- **Test.** `TestAProgramSendsStoresAndSeesWhatItWouldWithoutHooks` in internal/weave, with `callHTTP` of testdata/links/alike.
