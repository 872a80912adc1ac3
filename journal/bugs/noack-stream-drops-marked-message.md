# A stream that sends no acknowledgements dropped messages for their tokens

- **Found by** a model tester of the connectors.
- **How it showed.** With a breakpoint on a line that never ran, messages just under `MaxMsgSize` vanished.
- **Cause.** The only guard was to send a message again after a refusal, and this stream sends none.
- **Fix.** A header token is added only for a followed request, and only once the server has listed its streams and none with a limit in bytes can get the message.
- **Cost.** Such stacks end in `untraced`. See [harmless tokens](../links.md#harmless-tokens).
- **Test.** `TestAProgramSendsStoresAndSeesWhatItWouldWithoutHooks` in internal/weave, with `fillStreams` of testdata/links/alike.
