# A snapshot's fork kept a memfd from being sealed

Found by a model tester of snapshots. The service had unmapped it.

**Cause.** The fork kept mappings with no name.

**Fix.** See [fork-keeps-file-locked](fork-keeps-file-locked.md).

**Cost.** As there.

**Test.** `TestAForkKeepsNoFileOpenThroughAMapping`.
