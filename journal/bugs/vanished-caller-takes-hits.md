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

**Tried.** Taking every caller with no code for one that has vanished also refuses each small function that the program's own dead code calls.

**Cost.** Of 966 lines that run in three standard packages, 64 are refused, against 58. Of 106 functions, 17 against 13. Uses are matched by name, so dead code with a common name can still cause a refusal.
A program that an earlier `lull build` made lacks the names, so there each such caller causes one.

**Left.** If a function's value is both kept and inlined to nothing, from one use, that is not seen.

**Test.** `TestALineMissesNoHitToACallerThatHasVanished`, `TestACallerThatHasVanishedIsToldFromADeadOne` and `TestRareShapesMatchTheirRecord` in internal/reader/inspect.
