# Only three lost hosts were named

Found by a model tester of hits and counts under faults.

- **How it showed.** Four hosts lost power, and `lull hits` named three.
- **Cause.** The coordinator kept the last three losses.
- **Fix.** It keeps one entry for each host for four hours. All but the last three share one note.
- **Cost.** `lull hits` names more hosts, among them some that lost nothing.
- **Test.** `TestEveryLostHostIsNamed`.
