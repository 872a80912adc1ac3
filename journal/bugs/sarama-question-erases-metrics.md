# A tagged message erased a sarama producer's metrics

- **Found by** a model tester of the connectors.
- **How it showed.** `request-rate` and eight other metrics left the program's registry for good.
- **Cause.** The hooks asked for the topic's limits through a broker with the program's configuration. Closing a broker removes the metrics that all brokers share.
- **Fix.** That broker has a registry of its own, so the question is not counted either.
- **Cost.** None.
- **Test.** `TestARequestsOwnMessagesHaveItsTagHoweverTheyAreSent` in internal/weave.
