# `SendMessages` of sarama 1.45 lost the tag

- **Found by** a model tester of the connectors.
- **How it showed.** `--mine` in the consumer had no hit, and the build gave no warning.
- **Cause.** That version sends on a goroutine of its own, which had no hook.
- **Fix.** The messages are noted before that goroutine starts.
- **Cost.** None.
- **Test.** `TestARequestsOwnMessagesHaveItsTagHoweverTheyAreSent` in internal/weave, with testdata/links/older.mod.
