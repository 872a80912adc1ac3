# A leader that was slow for a second was mistaken for another, and its reader's calls failed

- **Found by:** the first snapshot of [a full-sized run](../where-time-goes.md). It failed with a message that the coordinator had fallen silent, and that one on loopback led now.
- **Cause:** A coordinator's own reader knows it by two addresses. After 1.2 s with no answer the client looked for the leader, found it at the other address, and ended every call that was under way.
- **Fix:** The client also compares the leader's term, which is a random number for each spell.
- **Test:** `TestASlowLeaderWithTwoAddressesKeepsItsCalls`, which failed with that message before the fix.
