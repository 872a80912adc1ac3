# A plain build's snapshot lost variables with its last process, or with the coordinator's disk

The `sources` folder was known to have no backup. The test for that found the rest.

**How it showed.** Variables in a library's frames were "optimised away" in a snapshot that had shown them before.

**Causes.** A reader of a snapshot asked only the snapshot and a running process for source, and never for the coordinator's copy. A snapshot alone did not make the coordinator take that copy. And the copy had no backup.

**Fix.** Snapshots are read with the copy, as captures are, and their builds get one. Its two archives are backed up and restored with the binary.

**Cost.** A host keeps those archives too.

**Test.** TestAPlainBuildsSourceOutlivesTheCoordinatorsDisk in e2e/sharing.
