# A stored hit called a string from the command line freed

Found by a model tester of values and stacks.

**How it showed.** After two collections the stop showed the string, and `--hit` said `no longer in use`.

**Cause.** Memory outside the heap is never freed. The reader proves that from the heap's table of arenas, but a copy had entries only for pointers into the heap.

**Fix.** A pause's copy has the entry for each spent pointer of the service's own frames. Without it, the answer is `not captured`: see [stored-pointer-called-freed](stored-pointer-called-freed.md).

**Test.** `TestACopyCallsNoPointerFreedThatTheStopShowed` in internal/reader/inspect.

**Cost.** A few more words in such a copy.
