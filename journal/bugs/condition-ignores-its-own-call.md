# A condition ignored what its own call had done

Found by a model tester of values, expressions and steps.

**How it showed.** `r.load() && r.tier == 3` never fired, though `load` sets `tier` to 3.

**Cause.** The stub leaves calls to a reader, but tested the later terms on the memory as it was before them.

**Fix.** After a term that runs code, later terms are left to the reader too. The stub still tests those that use only local numbers and strings to which nothing points.

**Cost.** Fewer passes are ruled out in the service. Writing the cheap terms first avoids that.

**Test.** `TestExpressionsMeanWhatTheyDoToTheCompiler` in internal/reader/inspect.
