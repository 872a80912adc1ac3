# A new slice killed a service that called `SetFinalizer` through a variable

Found by a model tester of [the fix for dependencies](set-slice-kills-service.md), which brought it.

**How it showed.** With `var setFinalizer = runtime.SetFinalizer`, a new slice was accepted, and its finalizer was a fatal error. wazero keeps that function in a field.

**Cause.** Only direct calls were searched for.

**Fix.** A value of a function puts its address in the build's data. If that of `SetFinalizer` is there, every new slice is refused, since nothing says which types it is given.

**Tried.** Refusing any `T` for which the build has a `func(*T)`. With Go 1.27 that refused slices which nothing tracks.

**Cost.** Such programs get no new slices. Nor do those that can open plugins, to which they export the function. None of 29 programs in this repository is refused more, among them Fernhill's, etcd and the clients of NATS and Kafka. The search took under 1 ms in each.

The tester also met two refusals of harmless slices: of all, if generic code calls `SetFinalizer`, and of over 64 bytes, if a dependency signs with Ed25519. They stay, since neither can be proven harmless.

**Since.** [Every new slice is refused](set-slice-kills-service.md), and this search is gone.
