# After a failed join, `lull recover` did not work

- **Found by:** a model tester of the three coordinators.
- **How it showed:** With its database lost, the founder waited for other coordinators for ever.
- **Cause:** The founder kept the replicated log after it had dropped the only other member.
- **Fix:** The only voter goes on without a log: at each start, and once nobody has been joining for 5 s. A newcomer that returns starts afresh.
- **Cost:** One more term, which waits for the end of a pause.
- **Test:** `TestAJoinerThatWasDroppedAsksAgain/second`.
