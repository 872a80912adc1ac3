# A service without hooks took events for requests

- **Found by** a model tester of the connectors.
- **How it showed.** With a breakpoint on a line that never ran, a plain build that passed events on to a stream stored none, since each had a reply subject.
- **Cause.** The token of a plain publish was a reply subject, which only consumers with hooks took off.
- **Fix.** A publish never gains a reply subject. That of a followed request has its token in a header.
- **Cost.** Such stacks end in `untraced`. See [harmless tokens](../links.md#harmless-tokens).
- **Test.** `TestAProgramSendsStoresAndSeesWhatItWouldWithoutHooks` in internal/weave, with `tellPeer` of testdata/links/alike.
