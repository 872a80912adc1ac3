# sarama refused a message for the size of its token

- **Found by** a model tester of the connectors.
- **How it showed.** With a breakpoint on a line that never ran, a value under `TopicMaxMessageBytes` was refused.
- **Cause.** The token was added before the client's own tests of size, and the hook knew only one of them.
- **Fix.** The token is added only to the copy of a batch that is written to the broker.
- **Cost.** See [harmless tokens](../links.md#harmless-tokens).
- **Test.** `TestAProgramSendsStoresAndSeesWhatItWouldWithoutHooks` in internal/weave, with `useSarama` of testdata/links/alike.
