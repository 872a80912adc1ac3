# A partitioner saw the token

- **Found by** a model tester of the connectors.
- **How it showed.** Equal records got different hashes of their headers while a breakpoint was set.
- **Cause.** The token was put in the program's own record before it was partitioned.
- **Fix.** The token is added only to the copy of a batch that is written to the broker.
- **Cost.** See [harmless tokens](../links.md#harmless-tokens).
- **Test.** `TestAProgramSendsStoresAndSeesWhatItWouldWithoutHooks` in internal/weave, with `useFranz` of testdata/links/alike.
