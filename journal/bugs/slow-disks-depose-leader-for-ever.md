# A leader on a slow disk gave up its term again and again

- **Found by:** a model tester of the three coordinators, before the release.
- **How it showed:** With syncs of 600 ms on all three, most commands failed.
- **Cause:** A write's 2 s included its wait behind another write.
- **Fix:** The wait and the write each get 2 s.
- **Cost:** None.
- **Test:** `TestTwoSlowWritesInARowAreNoStall`.
