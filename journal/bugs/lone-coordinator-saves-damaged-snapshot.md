# A lone coordinator saves a damaged snapshot with no error

Open.

Found by reading, with [damaged-snapshot-not-mended](damaged-snapshot-not-mended.md). `lull save` succeeds, and `lull open` reports the damage when it reads that part.

**Cause.** A lone coordinator keeps no hashes of its files. No fix has been tried.

**Test.** `TestALoneCoordinatorFindsDamageBeforeASave`, as an expected failure.
