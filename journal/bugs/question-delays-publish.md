# A followed publish waits for its broker's limits, past its own deadline

Partly fixed.

- **Found by** a model tester of the connectors.
- **How it showed.** A service may not list streams, and publishes with a deadline of 100 ms. Every 10 s, a picked request's publish took 151 ms and failed.
- **Cause.** The hooks wait up to 150 ms for NATS to list its streams, and 500 ms for a Kafka topic's settings. They hid the server's refusal from the program, but went on waiting.
- **Fix.** A refusal ends the wait.
- **Cost.** A server that refuses is now asked once a second, not once in ten.
- **Open.** A broker that answers slowly, or not at all, still delays the publish.
- **Tried.** A build with no wait published at once. But `--mine` then missed the first of three tagged requests, with a healthy broker. To send the token before the answer could lose a stream's messages. That was not kept.
- **Test.** The line `refused-question` of testdata/links/senders. `unanswered-question` is expected to fail.
