# `break log.Printf` armed the standard library, and not the program's own `log`

Found by a model tester of values, expressions and steps.

**How it showed.** The breakpoint was never hit, and nothing named the other function.

**Cause.** A match of the whole name won before the program's own functions were preferred, and a standard package's whole path is its name.

**Fix.** The program's own are preferred first.

**Cost.** The standard function must then be given by its file and line.

**Test.** `TestAnOwnPackageWinsOverAStandardNamesake` in internal/reader/inspect.
