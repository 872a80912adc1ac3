# nats.go 1.39 lost all its hooks

- **Found by** a model tester of the connectors.
- **How it showed.** `lull build` warned that the hooks do not fit, and no NATS message was followed.
- **Cause.** A hook read a field that only newer versions have, and no test built with an older one.
- **Fix.** The hooks read from the server's own text whether it runs JetStream. The warning now also names the versions of etcd and of the queue libraries.
- **Cost.** That text is parsed again at each connect.
- **Test.** `TestARequestsOwnMessagesHaveItsTagHoweverTheyAreSent` in internal/weave, which also builds with testdata/links/older.mod.
