# A breakpoint killed a service whose `dlopen`ed library blocks signals

Found by a model tester of the known bugs. The library made the call with its own instruction, and then called back into Go.

**Cause.** Libraries were searched only at the exec.

**Fix.** Before each arming, the libraries that have come since are searched. Their threads may be anywhere, so they get no guard, and the member is refused without `--force`. A library that is opened after the arming is still missed.

**Cost.** Such members are refused, even if that code never calls Go. Each arming of a dynamic program reads its mappings.

**Test.** `TestALibraryThatCameAfterTheGuardsIsNamedIfItBlocksSignals`.
