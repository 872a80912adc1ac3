# Only a statement's first publish had its function's context

- **Found by** a model tester of the connectors.
- **How it showed.** Off the handler's goroutine, a message had no tag if it was a statement's second, was deferred, followed a helper that could publish, or went through an interface. The test also showed that a helper's message could take the tag.
- **Cause.** The context was noted once before a statement, and the next message used it up. Only the libraries' own method names counted.
- **Fix.** The context holds until the function notes another or returns. A message gets it only if the stack shows that this function called the library itself. So an interface counts if the library's own value is behind it, and not if an outbox of the program's is.
- **Cost.** A short walk of the stack for each such message, once any request is followed. Not measured.
- **Test.** `TestARequestsOwnMessagesHaveItsTagHoweverTheyAreSent` in internal/weave.
