# `lull restart` ended a service and then could not start it

Found by a model tester of the operator's tools.

**How it showed.** The `--logs` folder had been removed, or the folder of the running lull. In the second case only a new fleet brought the service back.

**Cause.** The log was first opened after the old process had ended, in a folder that only `lull up` made. And the supervisor ran lull by its path.

**Fix.** A restart makes the folder and opens the log before it ends anything. If the path is no longer the running program, the supervisor runs `/proc/self/exe`, so a fleet also stays on one release.

**Test.** `TestRestartEndsOnlyWhatItCanStart` in e2e/frontend.

**Cost.** None.
