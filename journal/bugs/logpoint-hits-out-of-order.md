# A process's logpoint hits were listed out of order

Found by a test: `TestRecoveredPanicOfAHandler` failed once, with hit 8 listed before hit 7. With the agent stopped for 12 requests, they came in any order, in 6 of 6 runs.

**Cause.** Each pass is copied on a goroutine of its own, and joined the reader's queue when that was done. Order rested on the thread waiting until then,
but it goes on after 4 ms, and another goroutine does not wait at all. A hit that could not be read also went straight to the log, past those that were with a reader.
The log, its exchange, paging and `--follow` all keep the order in which they get hits.

**Fix.** A logpoint's pass takes two turns as it leaves its ring, for the reader's queue and for the log. Copies are still made side by side, and no thread waits for a turn.
Sorting the list would not have helped `--follow`.

**Cost.** A hit waits in the agent for the earlier logpoint hits of its process: until a reader answers, or they go to the disk after 2 s. It takes no more room in the ring, which is freed in order.
An agent that is ending lets none wait for a reader.

**Not ordered.** A capture is listed when its callers are copied, which may take 10 s, and so holds up no other hit. Nor does a pass that waits on the disk, for a reader or for its number.

**Test.** `TestMessagesOfOneProcessAreListedInOrder` in e2e/finding.
