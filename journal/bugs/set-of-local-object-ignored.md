# A `set` of a field in the frame was accepted and ignored

Found by a model tester of values, expressions and steps.

**How it showed.** After `q := &quota{...}` and `if q.used < q.max`, `set q.max = 100` had no effect on the next line.

**Cause.** The check of what the code has just read passed all memory in the frame. That is right only for variables, which have a check of their own.

**Fix.** Other memory in the frame gets the same check as the heap, and direct reads and writes of its slots count too.

**Cost.** Such a field is refused until the next call, as one in the heap is.

**Test.** `TestASetDoesWhatGoWouldOrIsRefused` in internal/reader/inspect.
