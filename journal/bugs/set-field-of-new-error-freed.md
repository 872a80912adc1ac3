# A string that was set in a new error was freed

Found by a model tester of values, expressions and steps.

**How it showed.** After `set err = errors.New("first")` and `set err.s = reason`, the error showed other data once the program had dropped `reason`.

**Cause.** The new error is outside the heap, where the collector does not look, and was given a pointer into the heap.

**Fix.** A destination that is in neither the heap, a stack nor the binary gets a copy of a string. Other pointers into the heap are refused.

**Cost.** The same holds for C's memory.

**Test.** `TestASetDoesWhatGoWouldOrIsRefused` in internal/reader/inspect.
