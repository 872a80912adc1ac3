# A kafka-go writer that sends at most once sent a message twice

- **Found by** a model tester of the connectors.
- **How it showed.** With a breakpoint on a line that never ran, a broker that stalled stored one message twice.
- **Cause.** To learn of a refusal, the hook asked for an acknowledgement that the program had not. Its timeout made the writer try again.
- **Fix.** The hooks change no acknowledgement and send nothing again, in any Kafka client. They ask for the topic's limits before they add a token.
- **Cost.** A followed batch waits up to 500 ms for that answer. See [harmless tokens](../links.md#harmless-tokens).
- **Test.** `TestAProgramSendsStoresAndSeesWhatItWouldWithoutHooks` in internal/weave, with `useKafkaGo` of testdata/links/alike. It counts the requests to produce.
