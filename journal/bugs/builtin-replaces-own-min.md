# Go's `min` stood in for the program's own

Found by a model tester of values, expressions and steps.

**How it showed.** A package's own `min` had been inlined to nothing, and `print min(a, b)` used the builtin.

**Cause.** The build recorded only some functions, and the DWARF had no trace of this one.

**Fix.** Each function with a predeclared name is recorded, so the call is refused for want of code.

**Cost.** None.

**Test.** `TestExpressionsMeanWhatTheyDoToTheCompiler` in internal/reader/inspect.
