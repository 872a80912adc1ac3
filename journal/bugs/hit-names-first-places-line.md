# A hit had the line of its breakpoint's first function

Found by a model tester of public reports.

**How it showed.** A breakpoint on `init` was in two functions. Both hits said line 9, and the second one's stack said 13. A stop of `fatal` in `runtime.throw` was likewise announced at `runtime.fatal`'s line.

**Cause.** A plan had a function for each place, but one file and one line for all.

**Fix.** A plan also has the file and line of each place that differs from its first.

**Cost.** One field in a plan, which is empty for a breakpoint on a line. Passes that are only counted, as undecided, still bear the breakpoint's first line.

**Test.** `TestAHitNamesThePlaceThatWasPassed` in e2e/inspecting.
