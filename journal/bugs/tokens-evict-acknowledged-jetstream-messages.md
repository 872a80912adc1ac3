# Tokens made a stream evict acknowledged messages

- **Found by** a model tester of the connectors.
- **How it showed.** With a breakpoint on a line that never ran, a stream with `MaxBytes` kept 704 of 1,000 messages that would have fitted.
- **Cause.** Every JetStream publish got a header, which the stream stores and counts.
- **Fix.** A header token is added only for a followed request, and only once the server has listed its streams and none with a limit in bytes can get the message.
- **Cost.** Such stacks end in `untraced`. See [harmless tokens](../links.md#harmless-tokens).
- **Test.** `TestAProgramSendsStoresAndSeesWhatItWouldWithoutHooks` in internal/weave, with `fillStreams` of testdata/links/alike. `checkUnfollowed` in e2e/links.
