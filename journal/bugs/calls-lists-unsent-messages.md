# `lull calls` said "sent" of a message that the client had refused

- **Found by** a model tester of the connectors.
- **How it showed.** A NATS publish that was too large was listed as sent.
- **Cause.** The entry was ended as the token was made.
- **Fix.** It is ended as the message is written, and a later error replaces its status. A `select` that only offers a message lists none.
- **Cost.** None.
- **Test.** `checkUnsent` in e2e/links.
