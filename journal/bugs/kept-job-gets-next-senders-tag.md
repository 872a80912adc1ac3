# A kept order was sent on with the next message's tag

- **Found by** a model tester of the connectors.
- **How it showed.** A consumer kept one user's order in a heap, a buffer, a decoded variable, a closure or a queue behind an interface. Another user's `--mine` listed it.
- **Cause.** The search for a package's stores followed none of those.
- **Fix.** An address that is passed as an interface may be written to. A literal has the data that it captures. An interface's method stands for each of the package's with its name and size.
- **Cost.** More code stops working on its message, such as a call of a kept closure. A variable that this turn has decoded into counts as the current message's, though a decoder may leave old fields.
- **Test.** `TestKeptDataEndsTheWorkOnAMessageHoweverItWasKept` in internal/weave/keep.
