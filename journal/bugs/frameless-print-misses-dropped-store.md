# With no frame, a global showed the value from before a dropped store

Suspected by a model tester of values, and shown by the test below.

**How it showed.** In a plain build that was stopped between `phase = 2` and `phase = n`, a `print` with no frame gave the older 1, with no mark.

**Cause.** The compiler drops the first store. Only a scope with a frame hid such memory.

**Fix.** A scope with no frame has the doubts of every thread that is at a breakpoint.

**Cost.** One frame is read for each such thread. Those globals are refused or marked, as they are in that frame. Another goroutine's frame still shows what that goroutine would read.

**Test.** `TestWithNoFrameADroppedStoreIsNotMissed` in internal/reader/inspect.
