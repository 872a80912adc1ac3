# A publish deadlocked on a context of the program's own

- **Found by** a model tester of the connectors.
- **How it showed.** With a breakpoint anywhere, a request hung for good if it published while it held the lock that its context's `Value` takes.
- **Cause.** The hooks called `Value` where neither the program nor the library would.
- **Fix.** No hook of a queue or a log calls a context's methods. They read its fields, also where the library is given the context.
- **Cost.** A message off its handler's goroutine is unproven if its context has two of the program's own types, both by pointer, and the inner one does not begin with its parent.
- **Test.** `TestARequestsOwnMessagesHaveItsTagHoweverTheyAreSent` in internal/weave.
