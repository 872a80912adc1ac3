# Tokens filled the buffer of a franz-go producer

- **Found by** a model tester of the connectors.
- **How it showed.** With a breakpoint on a line that never ran, 181 of 1,000 records that fitted `MaxBufferedBytes` failed.
- **Cause.** The token was in the record as the client counted it.
- **Fix.** The token is added only to the copy of a batch that is written to the broker.
- **Cost.** See [harmless tokens](../links.md#harmless-tokens).
- **Test.** `TestAProgramSendsStoresAndSeesWhatItWouldWithoutHooks` in internal/weave, with `useFranz` of testdata/links/alike.
