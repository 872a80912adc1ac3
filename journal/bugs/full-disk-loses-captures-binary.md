# With a full disk, the captures of a brief process could never be read

Found by a model tester of disk and network faults. A new build was captured and ended while the coordinator was away. `print` then said that no host had its binary.

**Cause.** The agent closed the binary when its copy failed.

**Fix.** It keeps the file open and serves it from there, unless it has been written to. It tries the copy again every ten minutes.

**Cost.** A deleted binary keeps its room until that copy is made. An agent that restarts before then no longer has it.

**Test.** `TestAHostServesABuildThatItsDiskHasRefused` in e2e/sharing.

A model reviewer found two races in this fix by reading. An older list of builds could replace a newer one, and a binary could be missed as it moved to the store. Both are closed, with no test.
