# The hits of a host that never returns go with the coordinator's database

Open.

Known from [recovery](../recovery.md). A host died after its hit was listed. The database was then lost, and `lull hits` listed only the other host's.

**Cause.** A hit is kept by the coordinator and by its own host. When the host leaves, no other takes over its copy.

**Why it stays.** No fix has been tried. Hosts would have to store each other's hits.

**Test.** `TestHitsOfAHostThatLeftOutliveTheDatabase` in e2e/sharing, as an expected failure.
