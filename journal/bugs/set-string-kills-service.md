# A new string kills a service that makes a weak pointer to its bytes

Open. Found by a model while it fixed [set-slice-kills-service](set-slice-kills-service.md).

**How it shows.** After `set name = "new"`, `weak.Make(unsafe.StringData(name))` is a fatal error. By the runtime's source, so is `SetFinalizer` on an error from `set err = errors.New("new")`.

**Cause.** New data is outside the heap, and the runtime rejects such pointers unless they lead into a module's own data.

**Why it stays.** To refuse new strings would take away the commonest use of `set`, for the sake of programs that track a string's bytes through `unsafe`. `unique.Make` is safe, since it clones strings.

**To try.** Have the runtime take new data for a global: by a module of lull's own, or by a spare array that `lull build` links in. The second would not help a plain build.

**Test.** `TestANewStringIsRefusedIfItsBytesAreTracked` in internal/reader/inspect is expected to fail.
