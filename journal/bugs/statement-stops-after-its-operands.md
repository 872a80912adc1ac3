# With no source, a statement of several lines stopped late, and did not say so

Found by a model tester of the bugs that the project admits.

**How it showed.** In a plain build whose host had no source, a logpoint on a call's first line saw what both of its operands had done.

**Cause.** Only the source says which lines belong to a statement.

**Fix.** If a later line's call or store comes before the trap, the breakpoint has a warning that says so.

**Cost.** The stop is still late: a line table cannot tell operands from other code that comes first. `lull build` has the right place.

**Test.** `TestAStatementOfSeveralLinesWarnsIfItsSourceIsMissing` in internal/reader/inspect.
