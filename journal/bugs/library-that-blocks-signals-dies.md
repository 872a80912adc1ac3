# A breakpoint killed a service whose `dlopen`ed library blocks signals

Open for a library that returns to Go with SIGTRAP blocked, or takes that signal over, within a second of being opened.

Found by a model tester of the known bugs. The library made the call with its own instruction, and then called back into Go.

**Cause.** Libraries were searched only at the exec.

**Fix.** Before each arming, the libraries that have come since are searched. Their threads may be anywhere, so they get no guard, and the member is refused without `--force`. An armed member is searched again each second, and is disarmed and named if it has opened one.

**Cost.** Such members are refused, even if that code never calls Go. The agent reads each armed dynamic program's mappings once a second.

**Second fix.** In that second, the library's call of Go was still fatal. Every such call passes `crosscall2`, so a guard there unblocks SIGTRAP, whichever code has blocked it.
It does so only while something is armed in the process, and not if a seccomp filter forbids the call. A service gets this guard when it starts.

**Its cost.** While something is armed, a callback takes 250 ns in place of 64 (`BenchmarkAThousandCallbacks`). With nothing armed it took 61 to 71. A program that calls `runtime.Breakpoint` is always armed.

**Left.** A return from C passes no guard, since one there would add a system call to every call of C. Nor does a library's own `rt_sigaction`. To close that second, the loader itself would have to wait for the agent.

**Tests.** `TestALibraryThatCameAfterTheGuardsIsNamedIfItBlocksSignals` and `TestAServiceIsDisarmedIfItOpensALibraryThatBlocksSignals`.
`TestAServiceSurvivesALibraryThatBlocksSignalsAtOnce`, `TestACallbackOpensTrapsOnlyWhileSomethingIsArmed` and `TestACallbackMakesNoForbiddenCall` show the second fix.
`TestAServiceSurvivesALibraryThatLeavesSignalsBlocked` is an expected failure.
