# A breakpoint on a small function missed the calls that were folded away

Found by a model tester of public bug reports.

**How it showed.** `break main.backOff` was armed with no note, and had 3 hits for 6 calls. `backOff(0)` had left no code.

**Cause.** The check that each call in the source is still there was skipped if every copy that remained had a call in it. But that call may be under a test, which a constant argument settles.
The same held for a line whose only call is inside such a function, or after an `&&`.

**Fix.** The check is skipped only if the source shows that each run makes the call: at each level of inlining its line runs whenever its function does, and no `&&`, `||` or one-line `if` is before it.

**Wrong guess.** Asking the machine code whether the call comes before any branch is not enough. If all arguments are constants, no copy has the branch.

**Test.** `TestFoldedCallsMatchTheirRecord` in internal/reader/inspect.

**Cost.** Such a function is refused, with the call that has gone. In three standard packages no more were refused with source, and 3 more of 106 functions without.
