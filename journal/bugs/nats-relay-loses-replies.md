# A relay could not match answers to their requests

- **Found by** a model tester of the connectors.
- **How it showed.** With a breakpoint on a line that never ran, a relay that noted reply subjects passed no answer back.
- **Cause.** The hooks cut the token from the subject of every answer that the process saw, but left it on the request.
- **Fix.** It is cut only by the connection that made the request, as that takes its answer.
- **Cost.** None.
- **Test.** `TestAProgramSendsStoresAndSeesWhatItWouldWithoutHooks` in internal/weave, with `relayRequests` of testdata/links/alike.
