# A call with an untyped constant ran another instance of a generic function

Found by a model tester of the clients.

**How it showed.** `HalfOf(price, 3)` gave 10.5 from the instance for two floats. Go infers an int for the second, and gives 7.

**Cause.** An instance fitted if each of its type arguments was somewhere among the arguments' types, whichever parameter that was for.

**Fix.** A constant's parameter must be settled by a typed argument or a written type, or else have the default type of its widest constant. So `Div(7.0, 2)` is no longer refused.

**What is left.** The binary has no constraints. So `F[S any, N Number](s S, n N)`, called with a `[]float64` and a constant, cannot be told from `F[S ~[]E, E any]`, and is taken for that if such an instance exists. Since [generic-constant-refused](generic-constant-refused.md), that and the cost below hold only for programs that this `lull build` did not make.

**Test.** `TestConstantsChooseTheInstanceThatGoWould` in internal/reader/inspect.

**Cost.** Some calls must have their type arguments written, if two of those are the same type.
