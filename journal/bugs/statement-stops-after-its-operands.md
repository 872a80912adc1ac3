# With no source, a statement of several lines stopped late, and did not say so

Found by a model tester of the bugs that the project admits.

**How it showed.** In a plain build whose host had no source, a logpoint on a call's first line saw what both of its operands had done.

**Cause.** Only the source says which lines belong to a statement.

**Fix.** If a later line's call or store comes before the trap, the breakpoint has a warning that says so.

An operand that only indexes, divides or follows a pointer makes no call and no store, and had no warning, though a run that panicked in it was no hit.
So a later line's bounds check, test for zero, or use of a pointer raises the warning too, in optimised and unoptimised builds. A report that unoptimised builds lacked the warning for calls as well could not be reproduced, in twelve statements.

**Cost.** The stop is still late: a line table cannot tell operands from other code that comes first. `lull build` has the right place.

**Tests.** `TestAStatementOfSeveralLinesWarnsIfItsSourceIsMissing`, `TestAStatementWhoseOperandPanicsIsHitOrWarnsThatItMayNotBe` and `TestAStatementOfSeveralLinesStopsBeforeItsOperands` in internal/reader/inspect.
