# A dead host's hits go with the coordinator's database, until they have a backup

Fixed by the [replicated log](../replicated-log.md): with three coordinators, a hit is listed only once two have it. A lone one refuses a lost database, and `lull recover` says that hits may be missing.

Known from [recovery](../recovery.md). A host died after its hit was listed. The database was then lost, and `lull hits` listed only the other host's.

**Cause.** A hit was kept by the coordinator and by its own host. When the host left, no other took over its copy.

**Fix.** Once a host leaves, or has had no session for 1 s, its hits and their binaries get a [backup](snapshot-has-one-copy.md) on another. It has the messages of the usual exchange, so restoring it twice does no harm.
`hits` fails while such a backup has not been read.

**Cost.** A host's leaving waits up to 3 s for that. A backup keeps stacks that the coordinator has evicted since, until all hits of that host are gone.

**Left.** From a host's death until its backup is made, its hits have one copy. Hosts that all leave together make none for each other, so that lasts until one joins.
If the database is lost meanwhile, and only one of two returns, `hits` fails and names the other, or has its hits: it did so in 24 of 24 runs. After `lull forget` of that host, it succeeds without them.

**Test.** TestHitsOfAHostThatLeftOutliveTheDatabase in e2e/sharing.
TestHitsOfAHostThatHasJustDiedOutliveTheDatabase there does not wait for the backup, and runs on three coordinators. It showed the loss in 4 runs of 5.
TestHitsOfHostsThatLeaveTogetherOutliveTheDatabase is another.
