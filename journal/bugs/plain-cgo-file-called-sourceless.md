# A plain build took its own file for another version if that imported "C"

Found by a model tester of public reports.

**How it showed.** A variable that the line was about to print was "optimised away", and breakpoints were refused because "its host lacks the source".

**Cause.** A plain build has no sum of its files, so a file counts as the one that was built if no code is on a comment's line, and each function begins on a line with `func`. But the C in a file's comment has code on those lines, and cgo wraps a call that passes pointers in a function literal.

**Fix.** Only Go code that cgo did not write marks a line. In a package that imports "C", a literal is not expected to begin with `func`.

**Cost.** In such a package, an edit that moves only literals is less likely to be noticed.

**Test.** `TestAPlainBuildKnowsItsSourceThatImportsC` in internal/reader/inspect.
