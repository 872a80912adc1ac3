# A message that waited for a reader is listed after later hits

Open. Found by a model tester's [checker runs](../checker-runs.md).

- **How it showed.** Under faults, one process's logpoint hits were out of order.
- **Cause.** A pass that goes to the disk to wait for a reader gives up its turn. Later hits that need no reader, since they have no copy, are listed at once.
- **Fix.** None has been tried. Those hits would have to wait in the reader's queue too, though they could be listed.
- **Test.** `TestAMessageThatWaitedForAReaderKeepsItsOrder`, which is expected to fail.
