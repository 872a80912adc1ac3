# Many users of the role `snapshot` could together keep the fleet paused

- **Found by** a reading of [the ration](snapshot-role-holds-fleet.md).
- **Showed:** In the floor's state machine, 20 such users were never refused, and the fleet never ran.
- **Cause:** Each user had a tenth of the time.
- **Fix:** They have one tenth between them, after a burst of 2 s. A pause is charged to its user times the number of users who have yet to repay, so a busy one cannot take a quiet one's part.
- **Cost:** With several such users at work, more of their hits are captures.
- **Test:** `TestManyUsersGetOneShareBetweenThem`, `TestABusyUserLeavesRoomForAColleague`.
