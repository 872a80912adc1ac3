# A message that waited for a reader is listed after later hits

Found by a model tester's [checker runs](../checker-runs.md).

- **How it showed.** Under faults, one process's logpoint hits were out of order.
- **Cause.** A pass that goes to the disk to wait for a reader gives up its turn. Later hits that need no reader, since they have no copy, are listed at once.
- **Tried.** Unread hits of logpoints joined the reader's queue while it had copies on the disk. In one run the test then had the right order, and all 30,001 hits. It was not kept: one stored copy would hide every logpoint's hits on its host until a reader came, and the queue's limit, in bytes of copies, would not bound them. It needs a queue for each process, with a bound.
- **Test.** `TestAMessageThatWaitedForAReaderKeepsItsOrder`, which was expected to fail.

**Fixed.** While a process has a message in the reader's queue, its later hits of logpoints [wait there too](../pass-log.md), with no question for the reader. Other processes' do not. Past 100,000 of them on a host, they are listed at once and say so. The test passes.
