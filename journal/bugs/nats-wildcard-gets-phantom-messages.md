# A subscription with wildcards got acknowledgements that nobody had asked for

- **Found by** a model tester of the connectors.
- **How it showed.** With a breakpoint on a line that never ran, 10 publishes gave a subscriber to `*.*` 20 messages.
- **Cause.** The token was a reply subject, so the stream answered each publish.
- **Fix.** A publish never gains a reply subject. That of a followed request has its token in a header. A connection with hooks drops lull's question for the streams, and its answer.
- **Cost.** A subscriber to `>` without hooks sees that question while a request is followed. See [harmless tokens](../links.md#harmless-tokens).
- **Test.** `TestAProgramSendsStoresAndSeesWhatItWouldWithoutHooks` in internal/weave, with `watchEverything` of testdata/links/alike.
