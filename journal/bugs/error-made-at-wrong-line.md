# A failure named the line of an unrelated error

- **Found by** a model tester of the connectors.
- **How it showed.** "table orders not found" was said to be made where a handled "not found" was.
- **Cause.** Any noted error whose text ended the message counted, oldest first.
- **Fix.** The search begins with the newest error, and goes on only to one that it wraps after a colon.
- **Cost.** An error that is wrapped in another form gives its wrapper's line.
- **Test.** `checkFailures` in e2e/links.
