# A message that a helper receives is credited to the turn's first message

Not fixed, and no fix has been tried.

- **Found by** a model tester of the connectors.
- **How it shows.** A turn on one user's message gets a colleague's through a function of its package. The first user's `--mine` fires on that data, and the stack names her sender.
- **Cause.** `lull build` looks for a second message in one function at a time. The helper stops working on the first, but its caller has that back as it returns.
- **Test.** `TestATurnThatWorksOnOthersDataLeavesItsMessage` in internal/weave/keep is expected to fail.
