# For 16 s after a host's TCP was dropped, `lull hits` looked whole

Found by a model tester of disk and network faults. Nine seconds after three hits it said "No hits yet", with no note.

**Cause.** A session stands until it has been silent for 15 s, and the clock's datagrams still come.

**Fix.** A list first asks each host to call the coordinator back, and names those that have not within 2 s. A model tester showed that 1 s named a sound host that was 300 ms away. Lists share an answer for a second, and 4 ms more for each host. A later page of a list takes one that is 5 s older. So a cut can go unnamed for that long.

**Cost.** A list takes two more round trips to the farthest host, or 2 s while one is cut off so. While anyone lists hits, the coordinator makes up to 250 such calls a second. Following the list costs nothing more. The protocol has two new calls.

**Test.** `TestAHostIsNamedAsSoonAsItsCallsAreCut` and `TestAFarHostIsNotCalledSilent` in e2e/sharing.
