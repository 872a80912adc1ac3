# A breakpoint in a second view of a file cleared those in the first

Found by a model tester of the clients. Stops in two members gave one file two source references, and so two tabs. The first tab's breakpoint stayed verified, and no longer stopped.

**Cause.** The adapter kept breakpoints by the file's name, but an editor replaces them by source.

**Fix.** They are kept by reference and name. A line that is marked in two views has two breakpoints.

**Test.** TestEachViewOfAFileKeepsItsBreakpoints.
