# For 16 s after a host's TCP is dropped, `lull hits` looks whole

Found by a model tester of disk and network faults. Nine seconds after three hits it said "No hits yet", with no note.

**Cause.** A session stands until it has been silent for 15 s, and the clock's datagrams still come.

**Not tried.** A shorter limit would only narrow the gap, and would end the sessions of busy hosts. A fix must have the list ask each host, or have the datagrams say that hits wait.

**Test.** `TestAHostIsNamedAsSoonAsItsCallsAreCut` in e2e/sharing expects the failure.
