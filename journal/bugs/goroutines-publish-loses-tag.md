# A goroutine with its request's context lost the tag at a publish

- **Found by** a model tester of the connectors.
- **How it showed.** `--mine` fired on the line of a NATS `Publish`, and never in its consumer.
- **Cause.** `Publish`, sarama's sends and raft's `Apply` take no context, so only a handler's own goroutine was proven.
- **Fix.** `lull build` gives the runtime the context of the function that calls them, if that is an argument.
- **Cost.** A deferred call in such functions. One with a loop other than over a slice may be a worker, so its messages stay unproven.
- **Test.** `checkDetours` in e2e/links.
