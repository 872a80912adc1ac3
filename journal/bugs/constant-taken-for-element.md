# A generic call with an untyped constant can run the instance for another argument's element type

Found while fixing [generic-call-wrong-instance](generic-call-wrong-instance.md). For `halfOf[S any, N number]`, `halfOf(prices, 3)` with a `[]float64` gave 1.5. Go makes N an int, and gives 1.

**Cause.** The binary has no constraints, so the function cannot be told from one with `[S ~[]E, E any]`.

**Fix.** It came with that of [generic-constant-refused](generic-constant-refused.md): `lull build` records which type parameters each parameter names.

**Test.** `TestAConstantIsNotTakenForAnotherArgumentsElement` in internal/reader/inspect, which failed before.
