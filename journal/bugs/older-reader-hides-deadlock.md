# An older reader hid a deadlock

Found by a model tester of the clients.

**How it showed.** A reader and a writer waited for each other. Only an older, slow reader was named as the holder.

**Cause.** Each request had one edge in the graph of waits.

**Fix.** A writer waits for every reader. One that is on a cycle is named.

**Cost.** None.

**Test.** `TestEachCycleIsFoundAndOnlyProvenHoldersAreCertain` in e2e/requests.
