# A plain build's capture lost its variables once nothing ran that build

Found by a model tester of the operator's tools. After the process had ended, values in files that nobody had read yet were "optimised away", and after a restart of the reader so were those that had been shown.

**Cause.** A plain build's variables need its source. A reader could get that only through a running process of the build, and kept it only in memory.

**Fix.** Once a running plain build has a breakpoint on its group, or a stored stack, the coordinator copies all its Go files from the host: its own first, and then its libraries'. Readers of stored images ask there first. The copies go when the binary does.

**Test.** TestAPlainBuildsCaptureIsReadAfterItsProcessAndItsReader.

**Cost.** For each such build one host reads up to 200 files a second, for a few seconds, and the coordinator keeps them compressed. Not measured. Builds from `lull build` cost one call to a reader.

**Left.** Hits that were stored before this change still lose them. It also left [brief-plain-build-loses-variables](brief-plain-build-loses-variables.md).
