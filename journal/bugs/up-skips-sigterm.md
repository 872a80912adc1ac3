# A worker in a process group of its own gets only SIGKILL from `lull up`

Found by a model tester of the operator's tools.

**How it showed.** Its service waited for it, and both were killed after 5 s.

**Cause.** Only the groups of the supervisor's children and orphans were signalled.

**Fix.** The first SIGTERM goes to the group of every descendant of a service. What a service starts later, in order to shut down, is left to it. Daemons still end their own children.

**Test.** `TestUpAsksAWorkerInAnotherGroupToEnd` in e2e/frontend.

**Cost.** None.
