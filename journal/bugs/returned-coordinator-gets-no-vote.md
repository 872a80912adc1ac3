# Two coordinators that had never stopped elected nobody

- **Found by:** a model tester of the three coordinators.
- **How it showed:** The leader's link to one failed for 13 s, and the leader was then lost.
- **Cause:** The leader took the vote of a member that only it could not hear.
- **Fix:** It first asks the third whether that hears the member.
- **Cost:** A lost member keeps its place for up to 1 s longer.
- **Test:** `TestAMemberThatOnlyTheLeaderMissesKeepsItsVote`.
