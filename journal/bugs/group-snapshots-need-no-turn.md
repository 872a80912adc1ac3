# Any number of `lull snapshot` commands forked a service at once

Found by a model tester of many users on one fleet. Of 150 at once, 18 were partial, and a transaction of 23 ms took 169.

**Cause.** Only `break --snapshot` waited for its turn.

**Fix.** These wait in the same queue, and each costs at least 50 ms of it.

**Cost.** After the first ten, at most twenty begin in a second.

**Test.** `TestSnapshotsWithNoBreakpointAreSpacedOutFromTheFirst`.
