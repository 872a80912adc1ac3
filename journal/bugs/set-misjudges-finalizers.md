# `set` misjudges which slices a program may track

Not fixed. Found by a model tester of [the fix for dependencies](set-slice-kills-service.md), which brought it.

- `SetFinalizer` is not seen if it is called through a variable. A new slice can then kill the service.
- One in generic code refuses every new slice. A dependency that can sign, as NATS's client can, refuses those of over 64 bytes.

**Tried.** Also refusing any `T` for which the build has a `func(*T)`, and narrowing the other two. With Go 1.27 that refused slices which nothing tracks.

**Considered.** Undoing that fix. A dependency's cleanup is likelier than a finalizer through a variable.

**Test.** None.
