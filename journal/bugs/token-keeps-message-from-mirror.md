# A mirror stopped at a message that its token made too large

- **Found by** a model tester of the connectors.
- **How it showed.** With a breakpoint on a line that never ran, a mirror with `MaxMsgSize` never got past one message of its origin.
- **Cause.** The hooks heard only of the first stream's refusals.
- **Fix.** No stored message gets a token while any mirror or sourcing stream of the account has a limit in bytes.
- **Cost.** Such stacks end in `untraced`. See [harmless tokens](../links.md#harmless-tokens).
- **Test.** `TestAProgramSendsStoresAndSeesWhatItWouldWithoutHooks` in internal/weave, with `fillMirror` of testdata/links/alike.
