# A restart deleted a stored snapshot's binary

Found by a model tester of the operator's tools. The build had been removed under three coordinators, and ran again after a restore.

**Cause.** A lone coordinator never cleared the removal from the catalog, and each term began by deleting what that called removed.

**Fix.** A lone coordinator lists what its disk has, and a new leader deletes only removed snapshots.

**Cost.** Spare binaries stay until the leader prunes them.

**Test.** `TestABinaryThatIsNeededAgainOutlivesARestart`.
