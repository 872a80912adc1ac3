# A subscriber dropped messages, since tokens counted as pending bytes

- **Found by** a model tester of the connectors.
- **How it showed.** With a breakpoint on a line that never ran, a third of a burst that fitted the subscription's limit was dropped.
- **Cause.** The hooks took the token out after the client had noted the message's size.
- **Fix.** It is cut from the bytes before the client reads them. A JetStream pull still counts it, as the server does.
- **Cost.** One more copy of each message that has a token.
- **Test.** `TestAProgramSendsStoresAndSeesWhatItWouldWithoutHooks` in internal/weave, with `fillSubscription` of testdata/links/alike. `pullByBytes` covers the pull.
