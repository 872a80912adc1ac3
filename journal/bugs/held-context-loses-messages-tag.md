# A framework's context proved calls, and not messages

- **Found by** a model tester of the connectors.
- **How it showed.** `--mine` did not cross `RequestWithContext` with a context that only held its request.
- **Cause.** Messages asked only the context's `Value`.
- **Fix.** They make the same search as calls.
- **Cost.** None.
- **Test.** `checkDetours` in e2e/links. It also covers `UseOldRequestStyle`, whose requests now have their token in a header.
