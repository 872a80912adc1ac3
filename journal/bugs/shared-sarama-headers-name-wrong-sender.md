# Messages that shared their headers had the first one's sender

- **Found by** a model tester of the connectors.
- **How it showed.** `--mine` fired for three untagged messages that took the headers of a tagged one.
- **Cause.** The token was put in the program's own message, and stayed there unless successes were returned.
- **Fix.** The token is added only to the copy of a batch that is written to the broker.
- **Cost.** See [harmless tokens](../links.md#harmless-tokens).
- **Test.** `TestAProgramSendsStoresAndSeesWhatItWouldWithoutHooks` in internal/weave, with `useSarama` of testdata/links/alike.
