# An answer arrived with a reply subject

- **Found by** a model tester of the connectors.
- **How it showed.** With a breakpoint on a line that never ran, a client with `CustomInboxPrefix` got answers that looked like requests.
- **Cause.** The responder did not know that prefix, and marked its answer as new work.
- **Fix.** A publish never gains a reply subject. That of a followed request has its token in a header. A subject that ends in a token is known to be a reply's.
- **Cost.** None.
- **Test.** `TestAProgramSendsStoresAndSeesWhatItWouldWithoutHooks` in internal/weave, with `useOwnInbox` of testdata/links/alike.
