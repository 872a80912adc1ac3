# A stack left out a Kafka processor without hooks

- **Found by** a model tester of the connectors.
- **How it showed.** A processor copied a record's headers to another topic, whose consumer showed the first producer as its sender.
- **Cause.** A Kafka token said nothing of its record.
- **Fix.** It has the same sum of topic and value as a NATS token.
- **Cost.** Four bytes.
- **Test.** `checkCopiedHeaders` in e2e/links.
