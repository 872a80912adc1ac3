# A breakpoint on a statement of several lines fired after its operands had run

Found by a model tester of the clients.

**How it showed.** On the first line of a call or a literal with calls on its later lines, a stop came after those calls, in every build. `print` showed what they had changed, a true condition lost its hit,
`set` was half applied, and a run that panicked in one was no hit. So too for `select`, whose cases' operands had been worked out.

**Cause.** The compiler gives each operand the number of its own line, and the first line gets only the outer call or the last store. lull looked only at that line's code. Generated programs have each statement on one line.

**Fix.** A build keeps the other lines of each such statement, without the bodies in it. The place for a breakpoint or `until` is found as if they were all the first line.

**Cost.** None measured: 57 lines are refused in three standard packages, against 58.

**Left.** A plain build with no source on its host does not show where a statement ends, so it stops as before, [with a warning](statement-stops-after-its-operands.md). `next` and `step` follow the lines as the compiler has numbered them: the operands, and then the first line.

**Test.** `TestAStatementOfSeveralLinesStopsBeforeItsOperands` in internal/reader/inspect.
