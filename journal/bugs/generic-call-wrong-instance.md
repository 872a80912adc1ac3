# A call with an untyped constant ran another instance of a generic function

Found by a model tester of the clients.

**How it showed.** `HalfOf(price, 3)` gave 10.5 from the instance for two floats. Go infers an int for the second, and gives 7.

**Cause.** An instance fitted if each of its type arguments was somewhere among the arguments' types, whichever parameter that was for.

**Fix.** A constant's parameter must be settled by a typed argument or a written type, or else have the default type of its widest constant. So `Div(7.0, 2)` is no longer refused.

**The second fix.** The binary has no constraints. So `F[S any, N Number](s S, n N)`, called with a `[]float64` and a constant, could not be told from `F[S ~[]E, E any]`, and was taken for that.
`lull build` [records the declaration](generic-constant-refused.md). Without it, another argument now settles a constant's type only in a function with one type parameter.

**Test.** `TestConstantsChooseTheInstanceThatGoWould` and `TestAConstantIsNotTakenForAnotherArgumentsElement` in internal/reader/inspect.

**Cost.** In a plain build, a call with several type parameters may need its constants written with a type, as `int64(5)`. The refusal says so.
