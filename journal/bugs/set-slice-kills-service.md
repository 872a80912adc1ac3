# A new slice killed a service that added a cleanup to it

Found by a model tester of values, expressions and steps.

**How it showed.** After `set body = []byte("hello")`, `runtime.AddCleanup(&body[0], ...)` panicked. `weak.Make` was a fatal error.

**Cause.** New data is outside the heap, and the runtime rejects such pointers.

**Fix.** The reader finds every call of `AddCleanup`, `weak.Make` and `SetFinalizer` outside the standard library, and the type that it is for. A new slice of such elements is refused.
So are bytes that may be an Ed25519 key, to which signing adds a weak pointer: 64 of them, or more if the program calls `Sign` itself.

**Tried.** Refusing whenever those functions are linked: [the standard library uses them](set-refuses-new-bytes.md) in nearly every program.
Going by the program's own calls and by types of the form `func(*T)` missed dependencies, and finalizers that take an interface or have results.

**Cost.** New slices of those types are refused in such programs. If a finalizer's object is an interface's value, or of a generic type, every new slice is. The first new slice searches the build's code once.

**Left.** Only types are followed, so a cast through `unsafe` is not foreseen. Nor is a key that is cut from a longer slice and signs only through an interface.
To refuse those too would take every new slice from any program that tracks anything, and all over 64 bytes from any with TLS.
A fix for both would have the runtime take new data for a global, by a module of lull's own. That was not tried.

**Tests.** `TestASetDoesWhatGoWouldOrIsRefused` and `TestANewSliceIsRefusedIfADependencyMayTrackIt` in internal/reader/inspect.
`TestANewSliceIsRefusedIfItIsTrackedAsAnotherType` is expected to fail.
