# An asynchronous publish lost its token when the client tried again

- **Found by** a model tester of the connectors.
- **How it showed.** After "no responders", `--mine` never fired in the consumer.
- **Cause.** The second try runs on a timer's goroutine, which has no request.
- **Fix.** The publish's future keeps its sender. A kafka-go batch likewise keeps its senders for every try.
- **Cost.** None.
- **Test.** `checkDetours` in e2e/links.
