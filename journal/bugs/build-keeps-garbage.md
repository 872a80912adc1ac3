# `lull build` kept a large object alive for the sake of its length

Found by a model tester of what lull does inside a service: 64 MiB stayed for as long as a function that later used only `len` of the slice.

**Cause.** The compiler splits a slice, a string or a small struct into words, and each dies by itself. lull pins a variable to the stack by taking its address, and then its pointer lives as long as any part is used.

**Fix.** A variable that has a call between the last use of one of its pointers and its own last use gets a copy in the stack, and is not pinned. The copy is dead at once, and is read as any other.

**Test.** `TestKeptVariablesKeepNoGarbage` in `internal/weave` compares with the plain build.

**Cost.** `set` may refuse such a variable, unless the build has `--debug-main`.

**Left.** Branches and loops were [fixed later](build-keeps-finished-buffers.md). Go's own `test/fixedbugs/issue32477.go` still fails: an argument's object is finalised later than in the plain build, when its function panics. The cause was not found.
