# Over 1% of variables were refused or marked, many without need

Found by `TestVariablesMatchTheProgramsOwnRecord`, in one run of 300 programs from seed 61300000.

**How it showed.** The default build refused or marked 1.25% of the variables, where the test allows 1%.

**Cause.** There were two.

- When the compiler inlines the code around a range-over-func loop, it copies the body under a name that begins with those of the callers. The frames around a body were found by name, so such a body had none of their variables.
- A store that may have been merged with a later line's hid whatever it wrote. If its address was lost, it hid the callers' frames too. But only stores to the parts of one object are merged.

**Fix.** The frames around a copied body are found by the loop's line. A frame counts only if the body's closure cannot have escaped from it, and no other on the stack fits.
A kept number or string whose address the source never takes is not hidden for a merge.

**Result.** Those 300 programs now have 0.94%, or 0.97% with the variables that are now counted as ones which a literal does not capture.
Two runs from new seeds had 0.98% and 1.005%: 350 programs from 62000000, and 400 from 62001000. The second fails the test, so the limit is still missed on some seeds.

**Left.** Unless `lull build` has recorded its owner, a copied body whose closure escapes still lacks those variables, since [it may be another call's](loop-body-shows-another-calls-variables.md). In any copied body, a condition on one that the body does not use is refused.
The largest other groups are a struct that is not kept because [that would keep garbage](build-keeps-finished-buffers.md), and a named result on its function's first line.

**Tests.** `TestALoopBodyHasTheVariablesAroundIt` and `TestAStoreThatMayBeMergedHidesNoPlainVariable` in internal/reader/inspect.
