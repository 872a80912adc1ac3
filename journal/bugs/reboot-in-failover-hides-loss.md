# A host that was lost with the leader was not named

Found by a model tester of hits and counts under faults.

- **How it showed.** A host and the leader lost power together. Hits were missing, with no note.
- **Cause.** A loss was noted only for a host that had had a session with this leader.
- **Fix.** The stored boot and shared memory of each host decide. The loss is written before the roster's change.
- **Cost.** `lull hits` names more hosts, among them some that lost nothing.
- **Test.** `TestEveryLostHostIsNamed`.
