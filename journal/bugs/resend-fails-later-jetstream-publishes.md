# Sending a message again made later publishes fail

- **Found by** a model tester of the connectors.
- **How it showed.** Asynchronous publishes that each expected the sequence of the one before were refused for good.
- **Cause.** One was too large with its token, and was sent again behind the others.
- **Fix.** Nothing is sent again. A header token is added only for a followed request, and only once the server has listed its streams and none with a limit in bytes can get the message.
- **Cost.** Such stacks end in `untraced`. See [harmless tokens](../links.md#harmless-tokens).
- **Test.** `TestAProgramSendsStoresAndSeesWhatItWouldWithoutHooks` in internal/weave, with `fillStreams` of testdata/links/alike.
