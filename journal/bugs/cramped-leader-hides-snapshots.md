# A leader with no room hid stored snapshots

Found by a model tester of snapshots. Its disk took the log but no snapshot. It was called ready, and won an election.

**Cause.** A member stayed ready for good, and a leader reads only its own disk.

**Fix.** A member whose fetch fails is not ready. A leader whose disk refuses a stored file hands the lead to a ready member, once no pause or job is under way.

**Cost.** One more change of leader.

**Test.** `TestAMemberThatCannotFetchIsNotReady` and `TestALeaderThatCannotTakeASnapshotHandsOver`.
