# A leader with a full disk kept the lead, and lost every snapshot

- **Found by:** a model tester of the promises under faults.
- **How it showed:** Both others had room, and `lull status` showed no trouble.
- **Cause:** Only a failed write of Raft's ended a term, and the databases had free pages.
- **Fix:** Members tell each other whether a snapshot would fit. A leader with no room hands over to a ready one that has some, once no pause is under way. `lull status` names each full one.
- **Cost:** A `statfs` for each poll.
- **Test:** `TestTheLeaderNamesEachMemberThatHasNoRoom`, and `TestTheLeadGoesToADiskWithRoomAndEveryFile`, which needs root.
