# A condition on a value that is optimised away at every pass was accepted

Found by a model tester of the clients.

**How it shows.** In the body of `for a := range upTo(3)`, in a function that the build does not keep, `seen == 2` on a variable around the loop was armed. It had no hit, and each pass counted as
`could not be evaluated: seen: optimised away`. So did `b.Bal == 53` just before an inlined call that assigns that field. The manual says that such a condition is refused.

**Cause.** A condition was checked in the body's own frame alone. The variables around a range-over-func body were left to a reader, which finds their frame only at a hit.

**Fix.** If the body is inlined in its function, all those frames are known from the address. The condition is then checked in them too (`conditionAt`, in internal/reader/inspect).

**Cost.** A second check of the condition, when it is set on such a line.

**Not a breach.** Two kinds show only at a pass. Each such pass is listed as [undecided](../undecided.md) with its reason, and none is taken for false, so no answer is wrong. The manual now says so.

- A body that is a function of its own. Which call its function is in is known only at a hit. See the attempt below.
- Memory that a later line is about to overwrite. Whether a pointer leads there is tested at each pass, since it may lead elsewhere on others. Nothing was built for it.

**Tried.** The condition was also checked at each call on the loop's line, and refused if all lacked the value. That took 30 lines. It refused both of the test's conditions, and no more of 701 in six generated programs.
It does not reach a body that is nested in another or that the compiler has copied, and it had too little testing to be kept. It is the place to start.

**Test.** TestAConditionInAnInlinedRangeBodyIsRefusedOrHasItsValues, in internal/reader/inspect. TestAConditionInACalledRangeBodyIsNeverTakenForFalse covers the first kind, which has its values since `lull build` [records a body's owner](loop-body-shows-another-calls-variables.md).
TestAConditionOnAVariableOfAnUnknownCallIsUndecided reports it as an expected failure in a plain build.

**To avoid it.** Use `lull build --debug-main`.
