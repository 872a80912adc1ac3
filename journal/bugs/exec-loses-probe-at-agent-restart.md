# A probe's port stayed closed after the agent was restarted

Found by a model tester of the fixes. The service had been started by a wrapper that ends in `exec`, or it was not dumpable and its agent was not root. It was healthy, and nothing said why its probe failed.

**Cause.** The next agent read the probes from the service's memory. An exec dropped them there, and a failed read counted as none. The probes of a second `lull run` in one process were never opened at all.

**Fix.** A file beside the clock page has the probes of each `lull run` that a process has been through.

**Cost.** One small file for each service with probes. A port that a second `lull run` names again keeps its first target. At first that run failed, as a tester found.

**Test.** `TestProbesOutliveExecsAndARestartOfTheAgent`.
