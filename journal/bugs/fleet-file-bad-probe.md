# A bad probe in a fleet file is found only after everything has started

Found by a model tester of the operator's tools.

**How it showed.** That service exited with 125, and `lull up` said that the fleet was up.

**Cause.** Only the agent parsed probes.

**Fix.** The file's parser does, and gives the line. Two probes at one port, as with replicas, are refused before anything starts.

**Test.** `TestABadProbeIsRefusedWithItsLine` in internal/fleetfile; `TestUpRefusesReplicasThatShareAProbe` in e2e/frontend.

**Cost.** None.
