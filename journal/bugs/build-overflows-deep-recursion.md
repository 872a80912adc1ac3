# A deep recursion overflows its stack sooner with `lull build`

Open. Found by a model tester of values, expressions and steps.

**How it shows.** A small recursive parser reaches a depth of 6 million in a plain build. From `lull build` it overflows at 4 million.

**Cause.** Each kept variable has a slot of its own, so a frame can be over twice as large. A plain build gives no slot to a variable that it has done with.

**Ways out, neither of which was tried.** Keeping nothing in a function that calls itself would lose the variables of parsers and tree walks, and would miss recursion through interfaces and other packages.
Raising the runtime's limit would let an endless recursion take several GB, and would override `debug.SetMaxStack`.

**Test.** `TestARecursionGoesAsDeepAsInAPlainBuild` in internal/weave is expected to fail.
