# A function that publishes moved its context to the heap

- **Found by** a model tester of the connectors.
- **How it showed.** A function took a context and called an interface's `Publish`. Its caller made one more allocation than in a plain build.
- **Cause.** `lull build` gives that context to `lullSendFor`, which is declared with no body. The compiler assumes that such a function keeps its arguments.
- **Fix.** The declaration has `//go:noescape`. The hook keeps only the request, which is in the heap already. It now also follows parents on its own goroutine's stack.
- **Test.** The lines `allocations` and `nested-on-stack` of `TestARequestsOwnMessagesHaveItsTagHoweverTheyAreSent` in internal/weave.
