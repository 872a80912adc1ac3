# A call in an expression saw `runtime.goexit` as its caller

Found by a model tester of values, expressions and steps.

**How it showed.** A helper that uses `runtime.Caller(1)` gave another name in `print` than in the program.

**Cause.** A call runs on a stack of its own, with none of the goroutine's frames.

**Fix.** A call is refused if it lists callers beyond its first frame, or calls `runtime.Stack`.

**Cost.** Calls that record a whole stack, as some error libraries do, are refused.

**Test.** `TestExpressionsMeanWhatTheyDoToTheCompiler` in internal/reader/inspect.
