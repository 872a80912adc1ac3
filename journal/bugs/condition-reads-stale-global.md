# A condition on a global misses its hits where a store was dropped

Open, for what is under "What is left".

Found by a model while it fixed [condition-left-to-reader](condition-left-to-reader.md).

**How it showed.** In a plain build, at `state = 2` just after `state = 1`, the condition `state == 1` never held, `state != 1` always did, and nothing said why. The same program gave its hits in a `lull build`.

**Cause.** The optimiser drops the first store, or makes a later one early. A reader hides such memory, but only a term with a local was checked against it, so the stub read the global as it was.

**Fix.** A file's digest lists the lines that assign to each global by its name. If one of those near the breakpoint is short of a store, a term that reads the bytes in doubt goes to a reader,
and the pass is counted as `optimised away`. A binary from an older `lull build` has no such list.

**Cost.** Such a condition has no value on that line, as `print` has none. That was so on 3 of about 510 lines of the standard library that store to a global.

**Tried.** Checking every term, with the stub giving up on a pass that reads there. That also gave up passes that are answered rightly, in loops of a `lull build`,
and a term that may need a reader moves its hit count from the process to the agent, which skips passes of a hot line. It was taken out.
Counting any line that is short of a store, whatever it assigns, gave up on 10 of those 510 lines.

**What is left.** A term with no local still reads such memory as it is if the term or the store reaches it through a pointer, or an index that is not constant. So too if the term compares
two whole globals of a struct or array type, or if only a part of one assignment was dropped.

**Test.** In internal/reader/inspect, TestAConditionDoesNotReadAGlobalWhoseStoreWasDropped shows the fix. TestAConditionDoesNotReadThroughAGlobalWhereAStoreWasDropped is expected to fail.

**To avoid it.** Use `lull build --debug-main`, or a line that does not assign that memory.
