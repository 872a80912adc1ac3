# A message that was read back from a stream had lull's header

- **Found by** a model tester of the connectors.
- **How it showed.** `GetMsg` returned a header `Lull` to a service with hooks.
- **Cause.** The token was taken out only of delivered messages, and these come inside a JSON answer.
- **Fix.** `DecodeHeadersMsg` takes it out too.
- **Cost.** None.
- **Test.** `TestAProgramSendsStoresAndSeesWhatItWouldWithoutHooks` in internal/weave, with `readStored` of testdata/links/alike.
