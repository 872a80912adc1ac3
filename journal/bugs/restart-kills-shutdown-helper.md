# `lull restart` ended the command with which a service saved its state

Found by a model tester of the fix for [restart-spares-old-copy](restart-spares-old-copy.md), which caused it.

**How it showed.** A command that the service started on SIGTERM, in a process group of its own, got SIGTERM within 20 ms.

**Cause.** Each round of the search for what a service had left also looked below living processes.

**Fix.** After the first round, only the service's own group and its orphans are signalled ([restart-skips-sigterm](restart-skips-sigterm.md)).

**Test.** `TestRestartLeavesAServiceItsHelpers` in e2e/frontend.

**Cost.** None.
