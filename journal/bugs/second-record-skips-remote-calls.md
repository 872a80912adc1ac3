# A second record of one pass skipped a call in silence

Found by a model tester of steps. Both had `--into`.

**Cause.** A call carries the mark of one step.

**Fix.** When one step enters a call, the other records of that goroutine end, say why, and leave their breakpoints.

**Cost.** They need another pass. As with any partial record, the third one counts.

**Test.** `TestARecordThatCannotEnterACallTakesTheNextPass`.
