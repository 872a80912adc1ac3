# A local constant was worked out from a global

Found by a model tester of values, expressions and steps.

**How it showed.** With a local `buf [8]byte` and a global `buf [3]byte`, `const n = len(buf)` printed as 3.

**Cause.** A constant's source was evaluated with no frame.

**Fix.** The build records which local variables the source names, and their types come from the frame.

**Cost.** The constant is refused where such a variable is shadowed, or has no type in the build.

**Test.** `TestExpressionsMeanWhatTheyDoToTheCompiler` in internal/reader/inspect.
