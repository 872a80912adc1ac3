# A clone took a serving host's name after the coordinator's restart

Found by a model tester of the clock and the roster of hosts. The real host was then refused, and its service answered in a pause.

**Cause.** A name with no session yet was free.

**Fix.** As for [namesake-evicts-host-that-serves](namesake-evicts-host-that-serves.md), which goes by the stored roster.

**Cost.** The same.

**Test.** `TestAnotherMachineGetsABusyHostsNameOnlyOnceThatHasLeft`.
