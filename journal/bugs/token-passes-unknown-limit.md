# A token can take a message past a limit that no client is told

- **How it shows.** A JetStream stream has `MaxMsgSize` 333. While a breakpoint is set, a plain NATS publish of 333 bytes gains a token, and the stream drops it. The publisher asked for no reply, so it is not told.
  A Kafka topic whose `max.message.bytes` is below the producer's limit would refuse such a record with an error.
- **Cause.** The hooks check the limits that the client knows, and send an acknowledged publish again. For the rest they only keep clear of round sizes of 1,000 bytes or more.
- **What would fix it.** For Kafka, sending a refused batch again without tokens. For NATS, the agent could learn streams' limits from any member that has looked them up, though a fleet may have none.
- **Test.** `checkSizes` in e2e/links expects it.
