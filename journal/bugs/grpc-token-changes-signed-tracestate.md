# A gRPC call with a signed `tracestate` was refused

- **Found by** a model tester of the connectors.
- **How it showed.** With nothing armed, a server without hooks answered `Unauthenticated`.
- **Cause.** Only the HTTP hooks looked for a signature before they added their member.
- **Fix.** gRPC makes the same test, for `tracestate` and for a token that is passed on.
- **Cost.** Such a call does not cross a service in another language.
- **Test.** `TestAProgramSendsStoresAndSeesWhatItWouldWithoutHooks` in internal/weave, with `callGRPC` of testdata/links/alike.
