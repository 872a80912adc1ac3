# After a failed join, a lone coordinator's full disk stopped every command

- **Found by:** a model tester of the three coordinators.
- **How it showed:** `status` and `pause` failed with "no quorum".
- **Cause:** The founder kept the replicated log after it had dropped the only other member.
- **Fix:** The only voter goes on without a log: at each start, and once nobody has been joining for 5 s. A newcomer that returns starts afresh.
- **Cost:** One more term, which waits for the end of a pause.
- **Test:** `TestAJoinerThatWasDroppedAsksAgain/second`.
