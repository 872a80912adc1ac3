# A capture is listed before its binary is on two coordinators

Open.

Found by a model tester of the control plane, who kept both followers from storing binaries. A capture was listed with no `storing`. Its host left, the leader's disk was lost, and `print` said that no host has the binary.

**Cause.** Only a snapshot waits for its binaries to be stored twice.

**Done so far.** A host that leaves waits up to 10 s for that copy.

**Left.** A hit whose binary has one copy should be shown as `storing`. No test in the repository shows this yet.
