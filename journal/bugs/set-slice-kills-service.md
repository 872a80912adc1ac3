# A new slice killed a service that added a cleanup to it

Found by a model tester of values, expressions and steps.

**How it showed.** After `set body = []byte("hello")`, `runtime.AddCleanup(&body[0], ...)` panicked. `weak.Make` was a fatal error.

**Cause.** New data is outside the heap, and the runtime rejects such pointers.

**Fix.** `set` refuses every new slice that has elements, and every pointer to new data but the error of `errors.New`. An empty slice points to the runtime's `zerobase`, as one that Go makes does.

**Tried.** Refusing whenever those functions are linked: [the standard library uses them](set-refuses-new-bytes.md) in nearly every program.
Then the reader found every call of `AddCleanup`, `weak.Make` and `SetFinalizer` outside the standard library, and refused slices of the types that those were for. That needed more rules for
[a function's value](set-misjudges-finalizers.md), for interfaces, for generic code and for Ed25519 keys, and it could never see a cast through `unsafe`. It is deleted, with the search of machine code that only it used: about 240 lines, and 120 of tests.

**Cost.** `set b = []byte("x")` is refused in every program. Errors [are still new data](set-string-kills-service.md).

**Tests.** `TestASetDoesWhatGoWouldOrIsRefused` in internal/reader/inspect has slices with cleanups, finalizers and weak pointers, also through a cast, and an empty one.
