# go-cmp panicked on a Kafka message, even outside lull

- **Found by** a model tester of the connectors.
- **How it showed.** `cmp.Equal` of two `kafka.Message` values panicked on an unexported field.
- **Cause.** The hooks had added one to structs that had none: that, sarama's `ConsumerMessage` and `raft.Log`.
- **Fix.** A Kafka message's origin lies before the bytes of its topic's name, and an entry's in a table. An `Equal` method would have helped only go-cmp.
- **Cost.** 288 bytes for each message with a token or a tag. A process knows at least its last 16,384 proposals.
- **Test.** `TestAProgramSendsStoresAndSeesWhatItWouldWithoutHooks` in internal/weave, with `listFields` of testdata/links/alike.
