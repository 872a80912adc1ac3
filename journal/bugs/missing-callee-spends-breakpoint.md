# A snapshot lacked a callee, and did not say so

Found by a model tester of snapshots. The callee's agent was down. The breakpoint was used up.

**Cause.** Only processes that had been found were reviewed.

**Fix.** A job has one list of what it lacks, from which its note and `let_go` come. A call in flight with no known server is in that list if some host did not answer in time.

**Cost.** While a host is silent, a call to something outside the fleet also leaves the breakpoint, up to twice.

**Test.** `TestASnapshotThatLacksACalleeLeavesTheBreakpoint`.
