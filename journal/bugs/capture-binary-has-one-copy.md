# A capture was listed as stored before its binary was on two coordinators

Found by a model tester of the control plane, who kept both followers from storing binaries. A capture was listed with no `storing`. Its host left, the leader's disk was lost, and `print` said that no host has the binary.

**Cause.** Only a snapshot waited for its binaries to be stored twice. Even that looked only at copies that had begun.

**Fix.** A listed hit, and its stack, are `storing` until the catalog has each of its binaries, and what the leader has of their source. On a lone coordinator the binary must be on its disk.

**Rejected.** Holding the hit back until then would hide a hit that can be read, for as long as a follower's disk is full.

**Test.** TestACaptureIsStoringUntilASecondCoordinatorHasItsBinary.

**Cost.** Two folders are listed for each page of hits.
