# A line misses the runs of a caller that has left no code at all

Open.

Found by a generated program from a new seed.

**How it shows.** In a plain build, a breakpoint in a small inlined method has 13 hits for 14 runs. One of its callers was itself inlined, and all of that caller's work was dropped.

**Cause.** `callCheck.call` in places/vanished.go takes a function with no code on any line for one that is never called. Neither the DWARF nor the line table tells the two apart.

**Tried.** Taking every such function for one that has vanished refuses this line. But it also refuses each small function that dead code calls: in three standard packages, 64 lines
against 58, and 17 functions against 13. It was not run with other releases of Go, and was left out. Following the calls of the missing function would be exact, but what a build keeps of a file's calls lacks that function's name.

**Test.** `TestALineMissesNoHitToACallerThatHasVanished` in internal/reader/inspect is expected to fail.

**To avoid it.** Use `lull build --debug-main`.
