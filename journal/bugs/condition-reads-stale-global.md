# A condition on a global misses its hits where a store was dropped

Open.

Found by a model while it fixed [condition-left-to-reader](condition-left-to-reader.md).

**How it shows.** In a plain build, at `state = 2` just after `state = 1`, the condition `state == 1` never holds, and nothing says why. The same program gave its hits in a `lull build`.

**Cause.** The optimiser drops the first store. A reader hides such memory, but only a term with a local is checked against it, so the stub reads the global as it is.

**Tried.** Checking every term, with the stub giving up on a pass that reads there. Such a pass was then counted as `optimised away`. But so were passes that are answered rightly now, in loops of a `lull build`.
And a term that may need a reader moves its hit count from the process to the agent, which skips passes of a hot line. It was taken out.

**Test.** TestAConditionDoesNotReadAGlobalWhoseStoreWasDropped, in internal/reader/inspect, is expected to fail.

**To avoid it.** Use `lull build --debug-main`, or a line that does not assign the global.
