# A capture loses variables if its plain build ends before its source has been copied

Open.

Found while fixing [ended-capture-loses-variables](ended-capture-loses-variables.md). A process was killed just after its first hit. Six more variables were "optimised away" than in the same stack while the build ran.

**Cause.** A plain build's variables need its source, which is copied through a running process. That takes about half a second for its own files, and some seconds for its libraries'.

**Why it stays.** No fix has been tried. The agent would have to go on reading a process's files after it has ended.

**Test.** `TestACaptureOfAPlainBuildThatEndsAtOnceKeepsItsVariables` in e2e/sharing, as an expected failure.
