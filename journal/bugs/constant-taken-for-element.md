# A generic call with an untyped constant can run the instance for another argument's element type

Open.

Found while fixing [generic-call-wrong-instance](generic-call-wrong-instance.md). For `halfOf[S any, N number]`, `halfOf(prices, 3)` with a `[]float64` gave 1.5. Go makes N an int, and gives 1.

**Cause.** The binary has no constraints, so the function cannot be told from one with `[S ~[]E, E any]`.

**Why it stays.** No fix has been tried. To refuse such calls would also refuse `slices.Index(prices, 3)`. The constraints would have to come from the source.

**Test.** `TestAConstantIsNotTakenForAnotherArgumentsElement` in internal/reader/inspect, as an expected failure.
