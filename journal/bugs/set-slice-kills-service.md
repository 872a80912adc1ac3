# A new slice killed a service that added a cleanup to it

Found by a model tester of values, expressions and steps.

**How it showed.** After `set body = []byte("hello")`, `runtime.AddCleanup(&body[0], ...)` panicked. `weak.Make` was a fatal error.

**Cause.** New data is outside the heap, and the runtime rejects such pointers.

**Fix.** A new slice is refused if the build has a copy of `AddCleanup` or `weak.Make` for its elements or a part of them, or has `SetFinalizer` and the type `func(*T)`. Refusing whenever those functions are linked was ruled out: the standard library uses them in nearly every program.

**Cost.** New slices of those types are refused in such programs. A finalizer that takes an interface, or has results, is not recognised.

**Test.** `TestASetDoesWhatGoWouldOrIsRefused` in internal/reader/inspect.
