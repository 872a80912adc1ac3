# A constant with an ellipsis in it was called too long

Found by a model tester of values, expressions and steps.

**How it showed.** `const loading = "Loading…"` could not be used in an expression.

**Cause.** Any `…` in the text was taken for the mark of a shortened composite literal.

**Fix.** The syntax tree is searched for such literals.

**Cost.** None.

**Test.** `TestExpressionsMeanWhatTheyDoToTheCompiler` in internal/reader/inspect.
