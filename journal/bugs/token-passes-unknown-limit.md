# A token could take a message past a limit that no client is told

- **How it showed.** A JetStream stream had `MaxMsgSize` 333. While a breakpoint was set, a plain NATS publish of 333 bytes gained a token, and the stream dropped it in silence.
  So did a stream with `NoAck` that kept requests. A Kafka topic with a low `max.message.bytes` refused such records from all three producers, and kafka-go's default, which asks for no answer, lost them.
- **Cause.** The hooks guessed that limits are round numbers.
- **Fix.** Core NATS has the token in the reply subject, which no size limit counts. Kafka's producers send a refused batch again with no tokens, and add none where they could not. [Links](../links.md#size-limits) has the other designs.
- **Test.** `checkSizes` in e2e/links. All seven of its tight ways failed before.
