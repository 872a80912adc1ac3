# An unrelated breakpoint stopped `--header` from matching messages

- **Found by** a model tester of the connectors.
- **How it showed.** A picked logpoint in a consumer fired for 5 of 5 messages, and for none once a capture was set elsewhere.
- **Cause.** A message's own headers were tested only if it had no token.
- **Fix.** They are always tested, and add to the picks that the token brings.
- **Cost.** None.
- **Test.** `checkMessagePicks` in e2e/links.
