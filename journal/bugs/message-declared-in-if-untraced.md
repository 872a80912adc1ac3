# A message that the head of an `if` declared was not taken

- **Found by** a model tester of the connectors.
- **How it showed.** `--mine` missed every message of `if m, err := sub.NextMsg(d); err == nil`.
- **Cause.** Only the statements of blocks were searched for declarations.
- **Fix.** Each branch of an `if`, a `switch` or a `for` takes the message that its head declares.
- **Cost.** None.
- **Test.** `checkReach` in e2e/links.
