# A stored token kept a message from a pull with a limit in bytes

- **Found by** a model tester of the connectors.
- **How it showed.** With a breakpoint on a line that never ran, a message of 950 bytes was published. `FetchBytes(1024)` then never got it, nor those behind it.
- **Cause.** The server counts the header towards the pull's limit.
- **Fix.** Only the messages of followed requests get a token. [For those the bug is open](followed-token-meets-unknown-limit.md).
- **Cost.** Such stacks end in `untraced`. See [harmless tokens](../links.md#harmless-tokens).
- **Test.** `TestAProgramSendsStoresAndSeesWhatItWouldWithoutHooks` in internal/weave, with `pullAtLimit` of testdata/links/alike.
