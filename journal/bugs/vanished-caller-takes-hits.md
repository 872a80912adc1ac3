# A line missed the runs of a caller that had left no code at all

Found by generated programs from new seeds, and by a test that was written for the fix.

**How it showed.** In a plain build, a breakpoint in a small inlined method had 13 hits for 14 runs. One of its callers was itself inlined, and all of that caller's work was dropped.
In the default build, a line of a literal had no hits for 2 runs.

**Cause.** A function that only calculates takes a breakpoint only if each call of it in the source is still in the code. That check had four holes.

- It took a caller with no code on any line for one that is never called. Neither the DWARF nor the line table tells the two apart.
- `lull build` kept nothing of a file that has no code, so the calls in that were not known.
- A function that is passed as a value can be inlined too, where no call names it.
- It left out literals. The default build keeps one for the variable that it is declared with, so it has code even if each call was inlined to nothing.

**Fix.** A build keeps the name of each caller, the uses of functions as values and of such variables, and the calls of files with no code. The check follows the uses of a caller that has no code,
until it finds one in code that runs, or none. If it finds one, or a use of a value or a literal has left nothing, the breakpoint moves or is refused.

**Tried.** Taking every caller with no code for one that has vanished also refuses each small function that dead code calls. So did following callers through a library's dead code to any depth:
uses are matched by name, and those led from `sort.IntSlice.Less` to nearly every package. Both refused 64 of the 966 lines that run in three standard packages.

**Cost.** Of those lines, 58 are refused, as before. A program that an earlier `lull build` made lacks the callers' names, so there each caller with no code causes a refusal.

**Left.** A caller with no code is not followed on through a library's function that has none either. And if one use both keeps a function's value and has it inlined to nothing, that is not seen.
Both kinds of breakpoint are marked as inferred, which `TestACallThatLeavesNoTraceIsNotMissedWithoutAMark` checks.

**Test.** `TestALineMissesNoHitToACallerThatHasVanished`, `TestACallerThatHasVanishedIsToldFromADeadOne` and `TestRareShapesMatchTheirRecord` in internal/reader/inspect.
