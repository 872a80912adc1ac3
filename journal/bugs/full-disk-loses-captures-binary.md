# With a full disk, the captures of a brief process could never be read

Found by a model tester of disk and network faults. A new build was captured and ended while the coordinator was away. `print` then said that no host had its binary.

**Cause.** The agent closed the binary when its copy failed.

**Fix.** It keeps the file open and serves it from there, unless it has been written to. It makes the copy as soon as the disk has room. At first it tried only every ten minutes, and a model tester lost a binary to a restart in that time.

**Cost.** A deleted binary keeps its room until that copy is made.

**Open.** An agent that ends while its disk is still full, and before the coordinator has fetched the binary, loses it. It has no other room, and an open file ends with it. Its watchdog could hold the file, but that ends too when the agent is stopped. On a stalled disk the binary is served only once the disk works.

**Test.** `TestAHostServesABuildThatItsDiskHasRefused` and `TestARefusedBuildIsStoredOnceThereIsRoom` in e2e/sharing. `TestARefusedBuildOutlivesItsAgent` expects the failure.

A model reviewer found two races in this fix by reading. An older list of builds could replace a newer one, and a binary could be missed as it moved to the store. Both are closed, with no test.
