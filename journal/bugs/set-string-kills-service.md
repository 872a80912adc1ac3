# A new error kills a service that gives it a finalizer

Open. Found by a model while it fixed [set-slice-kills-service](set-slice-kills-service.md).

**How it shows.** After `set err = errors.New("new")`, `runtime.SetFinalizer(err, ...)` is a fatal error.

**Cause.** New data is outside the heap, and the runtime rejects such pointers unless they lead into a module's own writable data.

**Strings were listed here, wrongly.** After `set name = "new"`, `weak.Make(unsafe.StringData(name))` is fatal too. But so it is after the same assignment in Go, with no debugger:
a literal is in read-only data, which `isGoPointerWithoutSpan` leaves out. A plain build of those two lines died with "getWeakHandle on invalid pointer". So `set` does what Go would.

**To try.** Have the runtime take new data for a global: by a module of lull's own, or by a spare array that `lull build` links in. The second would not help a plain build.

**Test.** `TestANewErrorIsRefusedIfItGetsAFinalizer` in internal/reader/inspect is expected to fail.
