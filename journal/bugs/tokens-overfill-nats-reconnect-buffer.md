# Tokens filled the buffer of a connection that was down

- **Found by** a model tester of the connectors.
- **How it showed.** With a breakpoint on a line that never ran, publishes that filled half of the reconnect buffer were refused.
- **Cause.** The buffer counts whole lines, tokens included.
- **Fix.** No message gets a token while its connection is down.
- **Cost.** Such stacks end in `untraced`. See [harmless tokens](../links.md#harmless-tokens).
- **Test.** `TestAProgramSendsStoresAndSeesWhatItWouldWithoutHooks` in internal/weave, with `fillReconnectBuffer` of testdata/links/alike.
