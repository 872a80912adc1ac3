# A kept pause had 3 MiB of a process of 110

Found by a model tester of snapshots. The command succeeded and resumed.

**Cause.** A pause by hand was kept by forks, with all the limits of a running fleet.

**Fix.** It is a job like that of a kept stop, and copies frozen processes. If one is too large for its host's buffer, the part is stored, and the command fails and names it.

**Cost.** The command fails while any host is away.

**Test.** `TestAPauseByHandIsKeptWholeOrStays`.
