# A private step's value `happened`, though the real request had another

**Fixed.** A model tester found it.

**When.** Someone `set` a variable of that request at a live stop after the snapshot.

**Cause.** The copy knows only its snapshot. And a copy can be ahead of the real request, if that is held: it then said that a line had happened which had yet to run.

**Fix.** `stacks.DoubtOf` makes every step `predicted`, under the same ids, in three cases.

- One of the snapshot's processes has had a live `set` since. The coordinator stores that time before it makes the change, which costs one commit.
- The request's goroutine is at a live stop, or someone holds the fleet less than a second of fleet time after the snapshot. Only then can a `set` still come before the edge.
- The snapshot is in a file that was saved while one of those held.

**Why that is enough.** What happened is at most 400 million instructions with no wait among them, which the real goroutine runs in well under a second, and a hundred times faster than a copy does.
So when a step is read and nobody holds the fleet, the real request has passed it, and no later `set` can change that. The exception is a goroutine that got no core for all the time that the step took, and was then stopped and changed. Reading again says so.

It errs one way: the `set` may have been in another request, or long after the edge.

**Test.** `TestAColleaguesSetEndsWhatHappened` in `e2e/private`.
