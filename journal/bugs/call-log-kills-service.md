# Logging a gRPC call killed the service

- **Found by** a model tester of the connectors.
- **How it showed.** The first tagged request ended in "concurrent map iteration and map write".
- **Cause.** The log walked the message by reflection, past the lock that its own encoder takes.
- **Fix.** Fields are read only where gRPC's own codec has just used a generated message. Any other message is logged as its codec encoded it.
- **Cost.** `lull calls` shows bytes for those, gogo's messages included. A call that fails before it is encoded has no request.
- **Test.** `TestAProgramSendsStoresAndSeesWhatItWouldWithoutHooks` in internal/weave, with `sendGuardedMessage` of testdata/links/alike.
