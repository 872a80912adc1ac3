# One tagged request stalled a consumer of JetStream's advisories

Partly fixed.

- **Found by** a model tester of the connectors.
- **How it showed.** A stream stores `$JS.EVENT.ADVISORY.>`. After one tagged publish its consumers got 2 of 10 dead letters, and an ordered one flooded the broker by making itself anew.
- **Cause.** The server announces the hooks' question about streams, and the stream stored that notice. The hooks hid it even when a consumer delivered it, so it was never acknowledged.
- **Fix.** A message with a reply subject other than the question's is never hidden. Every delivery of a consumer has one.
- **Open.** Such a stream still stores a notice of each question, and its consumers now see those. The server announces each answer of its API (`sendAPIResponse`), and without the question a token could cost a stream its messages.
- **Test.** The line `stored-notice` of testdata/links/senders. `stores-no-notice` is expected to fail.
