# A condition on a global missed its hits where a store was dropped

Found by a model while it fixed [condition-left-to-reader](condition-left-to-reader.md).

**How it showed.** In a plain build, at `state = 2` just after `state = 1`, the condition `state == 1` never held, `state != 1` always did, and nothing said why. The same program gave its hits in a `lull build`.

**Cause.** The optimiser drops the first store, or makes a later one early. A reader hides such memory, but only a term with a local was checked against it, so the stub read the global as it was.

**Fix.** A file's digest lists the lines that assign to each global by its name. If one of those near the breakpoint is short of a store, a term that reads the bytes in doubt goes to a reader,
and the pass is counted as `optimised away`. A binary from an older `lull build` has no such list.

**Cost.** Such a condition has no value on that line, as `print` has none. That was so on 3 of about 510 lines of the standard library that store to a global.

**Tried.** Checking every term, with the stub giving up on a pass that reads there. That also gave up passes that are answered rightly, in loops of a `lull build`,
and a term that may need a reader moves its hit count from the process to the agent, which skips passes of a hot line. It was taken out.
Counting any line that is short of a store, whatever it assigns, gave up on 10 of those 510 lines.

**The second fix.** The first covered only a global that the term and the store both name. A term with no local still read stale memory through a pointer or an index, or in comparing two structs.
Now such a term is compiled with the same check of each address as one with a local, but only against the doubts of a line that is short of a store. So a loop's counters are still tested in the process.
A pass that reads those bytes is undecided. Where the doubt is only a precaution, or the code is not kept, `break` says that the condition [is inferred](../marked-inference.md).

A first form of this dropped the list of globals' names. `level == 3` then had no value after `local.x = i`, a line that needs no store, so the list stayed for stores to globals.

**Test.** In internal/reader/inspect, TestAConditionDoesNotReadAGlobalWhoseStoreWasDropped and TestAConditionDoesNotReadThroughAGlobalWhereAStoreWasDropped.
