# A rebooted host started its service on real time

Found by a model tester of the clock and the roster of hosts. It knew no other host, and the coordinator was away. One had joined while it was down, and was 4 s behind it.

**Cause.** An old roster was taken as proof that no host had the fleet's clock.

**Fix.** A host never takes its own wall clock. It waits for the coordinator, or for a host that has the fleet's.

**Cost.** If all hosts reboot while the coordinator is away, their services wait for it.

**Test.** Two rows of the table in `internal/agent/admission/gate_test.go`.
