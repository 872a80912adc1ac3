# The leader added itself as a second member, and deposed itself

- **Found by:** a model tester of the code's assumptions.
- **How it showed:** A newcomer with no `--listen` called itself 127.0.0.1:7411. Every command failed from then on.
- **Cause:** No answer said who gave it, and no call whom it was for.
- **Fix:** Both do. The newcomer is refused with the reason, and a member takes none of Raft's calls for another address.
- **Cost:** None.
- **Test:** `TestAnAddressThatReachesTheLeaderIsNoNewMember`.
