# A second read lock behind a writer was not reported

Found by a model tester of the clients.

**How it showed.** A request took a read lock twice, and a writer came in between. No holder was named for either.

**Cause.** A writer that still waits for readers has deferred no unlock. And a deferred unlock of the very lock that a goroutine wanted was ignored.

**Fix.** Such a writer counts as the holder, and the reader keeps its first share.

**Cost.** None.

**Test.** `TestEachCycleIsFoundAndOnlyProvenHoldersAreCertain` in e2e/requests.
