# A host was given another fleet's breakpoints under the name of its own

Found by TestNewIdentityTakesOverAfterAnIdleHost, in 1 of 10 runs on crowded cores, once a host with such breakpoints was refused ([late-key-wipes-fleet](late-key-wipes-fleet.md)).

**Cause.** A takeover published the new orders before it ended the sessions of the hosts that had come first, and a delivery does not name its fleet. By the code, a host that got them also dropped its earlier hits, as it does once its fleet has a breakpoint.

**Fix.** A takeover ends those sessions first, and a delivery ends its own if the fleet has changed.

**Cost.** None.

**Test.** TestAHostGetsNoBreakpointOfAnotherFleetInItsSession in internal/coordinator/roster.
