# A snapshot that was lost after 10 s of `storing` used up its breakpoint

Found by a model tester of snapshots. The link to the followers was slow, and the leader was lost.

**Cause.** The job's end told the agent that the snapshot was safe, so the hit's stored record was final.

**Fix.** The record stays `storing` until a second coordinator has the snapshot and its binaries.

**Cost.** None measured.

**Test.** `TestNoSnapshotWithOneCopyIsConfirmed` in e2e/sharing.
