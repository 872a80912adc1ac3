# A breakpoint killed a service whose `dlopen`ed library blocks signals

Open for a library that is used within a second of being opened.

Found by a model tester of the known bugs. The library made the call with its own instruction, and then called back into Go.

**Cause.** Libraries were searched only at the exec.

**Fix.** Before each arming, the libraries that have come since are searched. Their threads may be anywhere, so they get no guard, and the member is refused without `--force`. An armed member is searched again each second, and is disarmed and named if it has opened one.

**Cost.** Such members are refused, even if that code never calls Go. The agent reads each armed dynamic program's mappings once a second.

**Left.** To close that second, the loader itself would have to wait for the agent. The trap stub serves only Go's code.

**Tests.** `TestALibraryThatCameAfterTheGuardsIsNamedIfItBlocksSignals` and `TestAServiceIsDisarmedIfItOpensALibraryThatBlocksSignals`. `TestAServiceSurvivesALibraryThatBlocksSignalsAtOnce` is an expected failure.
