# A lone coordinator saved a damaged snapshot with no error

Found by reading, with [damaged-snapshot-not-mended](damaged-snapshot-not-mended.md). `lull save` succeeded, and `lull open` reported the damage when it read that part.

**Cause.** Only files with a second copy have a hash in the catalog.

**Fix.** A save first reads every block of the snapshot, each binary and each source file, and compares them with the checksums that they already had.
A hash for a lone coordinator was considered, but it would not cover an earlier release's files, or damage that came before it.

**Cost.** A save expands the snapshot once on the coordinator. No format changes.

**Test.** `TestALoneCoordinatorFindsDamageBeforeASave` and `TestACheckFindsAllDamageThatAReadingWould`.
