# An event that crossed a service import arrived as a request

- **Found by** a model tester of the connectors.
- **How it showed.** With a breakpoint on a line that never ran, a consumer in another account saw a reply subject on a plain publish.
- **Cause.** The server replaced the reply subject that held the token, so the consumer's hooks no longer knew it.
- **Fix.** A publish never gains a reply subject. That of a followed request has its token in a header.
- **Cost.** Such stacks end in `untraced`. See [harmless tokens](../links.md#harmless-tokens).
- **Test.** `TestAProgramSendsStoresAndSeesWhatItWouldWithoutHooks` in internal/weave, with `tellPeer` of testdata/links/alike. That shows that none is on the wire.
