# A capture lost variables if its plain build ended before its source had been copied

Found while fixing [ended-capture-loses-variables](ended-capture-loses-variables.md). A process was killed just after its first hit. Six more variables were "optimised away" than in the same stack while the build ran.

**Cause.** A plain build's variables need its source, which could be read only through a running process. Copying takes about half a second for its own files, and some seconds for its libraries'.

**Fix.** An agent notes a process's folder and binary as it starts, and goes on finding its source for two minutes after it has ended. The coordinator begins or finishes its copy through such a process, and readers ask there meanwhile.

**Cost.** Four more system calls for each Go program that starts.

**What is left.** The source is still lost if it was only in a container that has ended, or if the agent or the coordinator restarts before the copy is done.

**Test.** `TestACaptureOfAPlainBuildThatEndsAtOnceKeepsItsVariables` in e2e/sharing.
