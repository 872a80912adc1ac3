# Passes that had left their queue made a lost disk's run too short

Found by a model tester of hits under faults.

- **How it showed.** The reader and then the coordinator were stopped, and a host lost its disk. Of 6,100 passes, 61 were neither listed nor counted as lost.
- **Cause.** A loss is what waited in a queue, less what the rings also have. A pass was in the second number until it gave up its place in its ring, which can be long after it has left its queue.
- **Fix.** Each queue says which passes leave it, and both numbers change in one step.
- **Test.** `TestAPassThatHasLeftItsQueueHidesNoLoss` in internal/agent.
