# A host that left and returned listed its passes twice

Found by a model tester of hits and counts under faults.

- **How it showed.** Ten passes were a run as their host left, and ten hits as well when it came back.
- **Cause.** The passes stayed on the disk, and nothing took the run back.
- **Fix.** A leaving agent stops its queues, and stores the run together with its withdrawal, which the next agent lists. `lull breakpoints` sums such runs from the list. Deleting the passes was rejected, since it loses hits that can be kept.
- **Cost.** Someone who follows the hits sees the run first, and the hits later.
- **Test.** `TestPassesThatLeaveWithTheirHostAreListedOnce`.
