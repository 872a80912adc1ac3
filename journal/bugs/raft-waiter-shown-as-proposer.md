# A request that waited for another's entry was shown as its proposer

- **Found by** a model tester of the code's assumptions.
- **How it showed.** The next request on a connection waited for the future of the one before, and the stack showed its variables as "proposed by".
- **Cause.** Any caller of `Error` was marked as the waiter, and the reader compared only the address of its g.
- **Fix.** Only the proposing goroutine is marked, and only while it is on the same work. The stack otherwise has the kept frames.
- **Cost.** None.
- **Test.** `checkWaiter` in e2e/links.
