# A running goroutine was shown with a new thread's frames

Fixed.

Found by one failure of `TestBusyGoroutinesCanBeUnwoundAtAnyMoment`, whose stack began at `runtime.clone`.

**Cause.** Threads are matched to stacks by their stack pointers. That of a thread which `clone` has just made is the end of its empty stack, and Go's stacks lie side by side, so it is also the start of another.

**Fix.** The reader, the copier and `set` match by the byte below the stack pointer.

**Test.** `TestANewThreadIsNotTakenForThatOfTheNextStack` adds such a thread, and failed before the fix. The older test then passed 144,000 freezes, on three Go releases.
