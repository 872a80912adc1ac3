# `continue --keep` succeeded with one copy

Found by a model tester of snapshots. Neither follower had room. The command resumed the fleet, and the snapshot went with the leader.

**Cause.** The wait for a second disk dropped its errors, and ended as a success after 10 s.

**Fix.** A kept stop waits for as long as its copying goes well. If that has failed by the end of a period of 10 s, the new file is removed, the command fails and the user still has the stop. A stop that was kept unasked stays with one copy, and its notice says so.

**Cost.** No stop can be kept while neither follower takes files.

**Test.** `TestNoSnapshotWithOneCopyIsConfirmed` in e2e/sharing.
