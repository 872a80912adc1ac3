# A constant of a block that had ended hid a global

Found by a model tester of values, expressions and steps.

**How it showed.** At `} else if size < limit {`, `print limit` gave a constant of the first branch.

**Cause.** Scopes are kept as lines, and took in the line of the closing brace.

**Fix.** The scope of a first branch ends a line earlier if `else` follows, for variables too. On the last line of a function literal, its names are seen only from its own frame.

**Cost.** None.

**Test.** `TestExpressionsMeanWhatTheyDoToTheCompiler` in internal/reader/inspect.
