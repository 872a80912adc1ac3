# An upgraded coordinator took a sound database for a lost one

Found by the program for [rollback-readmits-revoked](rollback-readmits-revoked.md). A coordinator of 1920e80 had users, but no host yet. After the upgrade it answered nothing, and `lull recover` would have ended their tickets.

**Cause.** A key with no stored orders counted as a lost database. Earlier releases stored the orders only once they had changed.

**Fix.** Every release stores its clock's epoch as it starts, so a database with one is not lost. Hosts can still show that it is old.

**Test.** TestAnEarlierReleasesUnusedDatabaseNeedsNoRecovery.
